# A large spill no longer fitted its nodes

**How it showed.** `greedy::a_large_spill_is_merged_within_memory` failed every time on 32 cores with the build that ships, and
passed before this round's fixes.

**Cause.** It had been close to the limit, and had often needed its second attempt. Which fix used up the rest was not traced. The
likeliest is the memory that each stream's aggregate is now granted (H23).

**Fix.** The second attempt has two streams on each node, and not four.

**Test.** That test, unchanged.

**Cost.** Such an attempt is slower: about 5 s for that query, against 3.

**Who tried to break it.** Nobody yet.
