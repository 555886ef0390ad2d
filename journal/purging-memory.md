# The worker that woke after a cancel

**The problem.** With two workers cut off, others used a fifth of a core from 1.5 s to 2.75 s after a cancel, [twice](checks/sixth-check.md#a-worker-woke-after-the-cancel).
Their tasks had stopped by 1 s.

**Wrong guesses**, from reading the code: a spinning retry towards the silent workers, a fetch that outlives its task, and an exact attempt's plans being dropped.

**What it was.** Seven workers on one host showed it in three bursts of eight, at any time from 2 s to 3.5 s after the cancel, on workers that were cut off and that were not.
Every such burst in a profile was `mi_arena_purge` and `madvise`, on a network thread. mimalloc gives freed memory back after a delay, which was 10 s, and does it on whichever
thread next allocates. The cut mattered only because a worker that is probing a silent one keeps allocating. The same could hold up a coordinator's streams, or a worker's pulses.

| Option | |
|---|---|
| Purge at every free | [Tried before](idle-memory.md). It puts a system call and fresh page faults into every query. |
| Purge as soon as a node falls idle | Not built. It took over a second on small machines, so it would straddle the limit, and a lone analyst would pay for the faults at each query. |
| Pace it | The allocator purges all or nothing. |
| **Purge only when told to: while the node is at work anyway, or after 12 s idle** | On a thread of its own. A busy node purges as often as before. |

`after_cancels` watches every worker from 2 s to 10 s after. At `8cd8b4f` three of its four bursts failed, with peaks of 0.12 to 0.15 of a core. With this, none did.

**A relative.** A hash index was built without a look at the lease, and a gathered lookup may have 512 MiB of rows. It now looks after each 256,000.

**What is left.** A node that has been idle for 12 s still spends a few hundredths of a second on each 100 MB that it gives back.
