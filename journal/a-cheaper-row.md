# A cheaper row

## The problem

On one table of 99 million rows that is already joined, 25 exploring questions took a mean of 2.05 core-seconds to exact
and 0.91 to usable, where DuckDB's exact answers took 0.76. The aim is half of DuckDB's to exact, and a tenth to usable.
Of the profile, about 40% read, validated and hashed texts and keys, 7% added sums, and 8% was the kernel's.

[The pages were not the cause](one-new-format.md), so the stored format stays. So does the sampling design: the same seed
draws the same units, and the variance is still that of pairs of slices.

## What changed

| Change | Why |
|---|---|
| Decoding and filters are compiled for AVX2 and AVX-512, and chosen at run time. Dictionaries may have 4 MB. | At 512 KB, names of customers and carriers were stored as plain text. Coding them also took the table from 7.34 to 5.11 GiB. |
| A group's sums lie side by side, and are added in one unchecked pass under a running bound. | There was a checked pass for each measure. The bound comes from each frame's own values, and not from stored ranges, so it holds for any expression. |
| A first look into the hash table has no branch, and only the misses are searched. | That look was already made to warm the cache, and then thrown away. One NULL also sent a whole frame down the slow path. |
| A worker's segments share one set of codes for a text column. A computed text is made once for each argument. | A segment of 220,000 rows has some 25,000 names, which is more than a sample reads of it. Translating each segment's codes in each task would have cost as much as hashing the rows. |
| Outliers are read after the long runs, from their pinned copies. | Among the long runs, each took a whole page of each column. |
| Tasks grow with their replies, and a plain scan is expected to be cheap. | One query's scan was 64 tasks, each of which built and shipped most of 184,000 groups. |
| A query is focused by the key with the most values, unless its request names another. | Grouped by equipment and then customer, it was not focused at all. |
| Two small keys are packed to index an array. | Their word was too large for that unless both were under 256. |
| A frame has about 4,096 rows after its filters. | A selective filter left frames of a hundred rows. |

## What they gained

**The changes were timed in three batches, and not one by one**: the run that was to build each commit ran out of time.
These are mean core-seconds of the 24 questions that have estimates, on four workers of two threads. The host's load fell
from about 100 to 20 meanwhile, and the first two rows are single runs, so believe no gap under a fifth.

| Build | Usable | Exact |
|---|---|---|
| `c173364` | 0.60 | 1.78 |
| Vectors at run time, on the same files (`8baffc0b`) | 0.49 | 1.59 |
| The same, loaded again with large dictionaries | 0.50 | 1.54 |
| Sums in one pass, the first look, and shared codes (`0d395348`) | 0.34 | 0.95 |

The other five changes took the question of 184,000 groups from 1.8 to 0.56 to usable and from 5.6 to 2.0 to exact, and
the headline only from 0.52 to 0.43 and from 1.26 to 1.13. [The whole](checks/results-up-to-73ddae8f.md#exploring-one-table) is 2.6 times
cheaper on both counts, [distinct counts](percentiles-and-distinct-counts.md) included. **Both aims are missed.**

On Larkspur's joins, with 40 million events and fixed layouts, the headline gained 12% to 27% to exact, in one run of each
of three layouts. Its slack in the 20 largest groups was 3.52, 1.36, 1.37 and 1.31 against 3.29, 1.33, 1.39 and 1.37 before
(fixed and auto, by join key and by own key; 10 million events, 100 runs each).

Loading Parquet cost +8% and −5% in two runs. CSV is unsettled: 5 million rows cost 40% and 54% more in two runs on a
crowded machine, but 2 million took 11.8 to 16.1 core-seconds against 11.9 to 17.5 before in four alternating runs on
another, with profiles that were alike.

## What failed, and wrong guesses

- **Smaller frames were expected to gain much**, by leaving the cache to the groups. The headline took 1.43, 1.17, 1.13
  and 1.13 core-seconds to exact with 1,024, 2,048, 4,096 and 8,192 rows, and a query of 30 groups 0.54, 0.43, 0.38
  and 0.37. A frame's fixed costs are too high for that.
- **Asking memory for 8 or 16 pages ahead**, in place of 4, changed nothing that could be told from noise.
- **Pinned copies at first gained nothing.** The outliers shared a read with the long runs, so it never looked sparse.
- **A closure that is passed by reference does not vectorise**: its captures are loaded again after every store.
- **Choosing the focus by statistics alone** took the read-ahead from an analyst who named values of the other key:
  56% read in place of 27%. The request's column now wins. A focus that is set later still gets none on that key.

## What stands between the loop and the roofline

[A later entry](the-loop.md) follows these leads.

The headline's plain scan now costs about 7 ns a row, against the roofline's 2.6. But it is only 0.42 of that query's
1.1 core-seconds to exact. By its rounds, on a busy host:

| Part | Core-s | What to try |
|---|---|---|
| The first round: a sixteenth of the rows, with moments for all 20,000 groups | 0.12 | It only has to find the largest groups, which takes a tenth of those rows. Let it read part of a slice. With 184,000 groups it is 0.30 of 0.56 to usable. |
| The focused round: 36 million rows searched for 2.6 million | 0.30 | Every page of every column is checked and unpacked for a few values. Store busy values of a column apart, so that they are ranges. |
| The round that goes beyond doubt | 0.16 | It searches pairs again for the values that stopped early. |
| The plain scan, which begins again | 0.42 | Fuse decoding, arithmetic and adding over 1,024 rows, in buffers that are used again. Each is a pass over fresh Arrow arrays today. |
| The coordinator | 0.09 | Its 8 ms for the smallest query is already a tenth of the aim for usable. |

A filter on one lane in a hundred still touches every page of every column, at some 200 ns a page where 60 to 100 are needed.
With 184,000 groups a row costs 20 ns, nearly all of it in waiting for the group's sums. Partners' texts are not yet coded.
