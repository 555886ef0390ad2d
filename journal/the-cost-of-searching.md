# What a focused round pays for searching

## The problem

Once [the intervals were widened](closing-the-blind-spots.md), the headline took 28.4x less CPU than DuckDB, against a target of 30x.
The log of its rounds said where that goes, at 400 million events. The first round takes 0.18 core-seconds. After it a pair costs 58 ms when it is read for
21 lanes, and still 35 ms for one. Some 22 pairs are searched, so finding the rows costs as much as all the rest.

## What was tried

Two clusters held the same data, and were asked in turn with the same literals and seeds. Each figure is the median ratio of 12 to 16 such pairs, in CPU to usable.
Two clusters of one build gave 1.00. The host was busy, and the same query took from 1.0 to 1.7 core-seconds, so only the ratios mean anything.

| Change | Ratio | |
|---|---|---|
| Prefetching, for the fourth time: a line or a whole page, within a piece or for all pieces first (`2441abb`) | 0.98 to 1.02 | Dropped |
| A focused value aims at 0.8 or 0.88 of the target, and not 0.7 (the same) | 1.14, 1.15 | Dropped |
| At 0.6 | 0.99 | Dropped |
| The first horizon allows for every need (the same) | 0.99, with 0.8 rounds fewer | Dropped: not tried on a larger table, where it overshoots further |
| Partners are counted by a binary search of each page (`806bb55`) | 1.12 | Dropped |
| And joined so too | 1.19 | Dropped |
| A page's tests go straight into offsets, or into words (`2441abb`, `ec1a6ec`) | 1.00 | Dropped |
| A segment remembers where its slices lie, and partners are counted without a branch (`75d6cd0`) | 0.95, 0.96 | **Kept** |
| Freed memory is kept for 10 s, and not for 1 (`b51802f`) | 0.92, with 1.5 s between queries | **Kept** |

With both, and that pause, it was 0.92 in a last run, which is less than their product.

Keeping memory gave 0.89 to 1.03 over the mix's seven queries, to usable and to exact. Its price is that a worker held 250 to 266 MiB just after the mix, and not 229 to 258.
An idle node [still gives it back](idle-memory.md), and crowded workers, whose tenths would add up, keep the one second.

## Wrong guesses

- A tenth of the profile waits for the first byte of a page, so prefetching had to help. It has now failed four times, and we did not know why. [The fifth try worked](winning-the-rows-back.md#prefetching-for-the-fifth-time).
- A visit wants one partner in twenty, so searching for those had to beat testing all. The searches took twice as long as the tests that they replaced.
- A value that aims at 0.7 reads twice the rows that it needs, so a nearer aim had to be cheaper. But more values then fall short, and their pairs are searched again.
