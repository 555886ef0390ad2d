# Placement is kept in the catalog, not hashed

**The problem.** A round waits for its busiest worker, and a small cluster has only 32 partitions.

Copies on each of 6 workers, 32 partitions, over 50 seeds (hashes, or orders of joining):

| | 2 copies (10.7 each is even) | 3 copies (16 each is even) |
|---|---|---|
| Rendezvous hashing: busiest worker, mean (worst) | 14.3 (18) | 19.8 (24) |
| Kept and mended (6466c8d): busiest worker, always | 11 | 16 |
| The same with any one worker down: most minus fewest, worst | 2 | 3 |

Rendezvous hashing was only computed for this table, never used in the engine. It needs no state, but its
busiest worker has a quarter to a third more than its share. So the homes are part of the snapshot, and each
join or retirement moves single copies from the fullest worker to the emptiest, preferring moves that leave
two workers with few partitions in common. A seventh worker takes 13 of 96 copies, and nothing else moves.

**What failed** (739121d).

- Counting two workers' common partitions by searching their lists. The test that joins 1,000 workers one
  at a time over 2,048 partitions took about 325 s. With a table of counts it takes 5.8 s, and 1.5 s for 256
  partitions.
- Choosing each partition's stand-in in one greedy pass. With one worker down, two others ended more than
  3 copies apart. Three passes, which also count what a stand-in holds already, give the last row above.
