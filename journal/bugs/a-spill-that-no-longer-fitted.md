# A large spill no longer fitted its nodes

**How it showed.** `greedy::a_large_spill_is_merged_within_memory` failed every time on 32 cores with the build that ships, and
passed before this round's fixes.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** It had been close to the limit, and had often needed its second attempt. Which fix used up the rest was not traced. The
likeliest is the memory that each stream's aggregate is now granted (H23).

**Fix.** The second attempt has two streams on each node, and not four.

**Test.** That test, unchanged.

**Cost.** Such an attempt is slower: about 5 s for that query, against 3.

**Who tried to break it.** A second engineer, at `b4997f4`, on nodes of 1 GiB. Four DISTINCTs of 1.2 to 2.4 GB and a full join of two of 0.8 GB were right,
and so were two of them at once. No node passed 845 MiB.
**One query failed, alone, with `out_of_memory`:** `ROW_NUMBER() OVER (ORDER BY rpad(name, 1000, 'x'))` over 400,000 rows. `255d56e` answers it, and `7bdef31` does even
at a width of 3,000. A build from just before this fix fails too, so this fix is not the cause. The likeliest is `dff3f26`, which computes sort keys ahead, but that is not proved.
It is answered at a width of 600, or if a subquery computes the key. [The cause has since been found](a-window-kept-every-text.md).
