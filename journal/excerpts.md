# Excerpts: copies of outliers, and of the rows of busy values

## The problem

On one table of 99 million rows, 25 exploring questions took about 9 core-seconds to usable. Three quarters went to questions that are focused, or that ask for one lane.
The headline's focused round wanted 6% of the rows and cost as much as a plain scan. It checked and unpacked nearly every page, since a checksum covers a whole page.
[A quicker checksum had gained nothing](the-loop.md#wrong-guesses-and-what-was-dropped), because the time goes to waiting for the page.

## Options

| Option | Outcome |
|---|---|
| Check a page once, and then take single values from it | Dropped on paper. A mapped page can be fetched again from a disk that has gone bad. |
| Store each segment by its busy values | Dropped on paper. It serves one column, and slices need the order of the hash. |
| A copy of the busy rows, in their own order | Dropped on paper. A focus on a few of the values would still touch every line of it. |
| An inverted index of the 255 busiest values, with copies of their rows by value | Built first. It filled its budget of 3 GiB on the 25 questions, and lacked any value that is busy only in other segments. |
| **The same for the 48 busiest and up to 80 that were sought** | Chosen. The four workers then held 1.6 GiB in all. |

Rows are listed by blocks of 4,096, so a slice's copies lie together. A search puts its rows back in order through a bitmap, so nothing above storage can tell whether an index was used.
A design's outliers get copies in the same way. An index is made after one to two whole searches of its column, and a copy after up to one more. The prices are drawn at random, so that
segments do not all pay in one query. Indexes stop at a sixteenth of a worker's memory and outliers at a twelfth. Nothing is made unless a third is free and the column is in memory. An index that is unused for ten minutes is dropped.
They hold stored values only, and no answer or total.

## What each change gains

Core-ms, on four workers of two threads on six cores of a Zen 4, at a load of 40 to 150 on 32 cores. Only the scan's crates were fully optimised, in both builds. Three figures are three alternating runs, each the median of three seeds.
Believe no gap under a tenth.

| Change | Measured on | Before | After |
|---|---|---|---|
| Index and copies of busy values | One lane by month, to exact | 493, 469, 538 | 150, 139, 153 |
| | The headline to usable, in its sixth to eighth askings after a start | 494, 515, 624 | 696, 432, 704 |
| | The same from the ninth on, for the workers alone (one run of 33, against one of 11) | 430 | 297 |
| Copies of outliers (a switch in one binary, 11 seeds) | The headline on the flat table | 1.05 times (0.89 to 1.64) | 1 |
| | The same with its two joins, on 150 million events | 1.10 times (0.95 to 1.35) | 1 |
| | A question of one round, while they are being made | 0.88 times | 1 |
| A plain scan in place of a focused round that searches three quarters of the pairs and reads an eighth of the rows | A quarter by lane, to exact | 308, 325, 356 | 143, 166, 168 |
| | The same to usable | 192, 190, 216 | 158, 155, 170 |
| | A month by lane, to exact | 272, 270, 293 | 130, 140, 157 |
| A first round of 256,000 rows at 64 to 256 partitions, where it had a million | That round of the headline at 128 partitions, two seeds | 186, 195 | 94, 106 |
| | The whole way to usable, with the rows below | 678, 709 | 612, 621, 630 |
| Sums are asked for 128 rows ahead, where it was 32 (timed at 96 and 200) | The headline's plain scan | 1 | 0.96 (0.81 to 1.09), 0.93 (0.84 to 1.03) |

**Making the copies is not free.** The headline pays about one core-second for them, mostly in its second to eighth askings, which is why two of its runs above are worse.

These were not timed apart. Together they did not measurably change a question of one round at 32 partitions (34, 27, 27 before; 26, 25, 28 after). They are meant for large tables, on which they have not been timed:

- From a grain of 2,048, the order of slices is a Feistel permutation that is computed where it is needed. Shuffling 65,536 slices took each partition of each round about half a millisecond, by arithmetic.
- An itinerary is cut where values begin and end. It had asked of every pair which values are due.
- A stream remembers that all of it is in memory. A dealt segment's slices are found by arithmetic. A read asks memory for all its pieces' directories before it needs any.
- Pairs of up to four measures are tallied in unrolled loops, neighbouring labels are merged, and the hashes of a shared dictionary are kept.

A segment whose footer does not say which columns are clustered has its verdicts noted in the worker's `clustering` folder, so it pays for each column once and not after each restart.

## The whole

One run of the 25 questions beside DuckDB 2.0.1, with `--memory 12288`, every exact answer checked. DuckDB's figure is its second run, into a temporary table.

| | Core-seconds in all | Times less than DuckDB |
|---|---|---|
| DuckDB | 37.4 | |
| To usable, the median of the fifth to seventh askings | 6.6 | 5.6 |
| To exact, the median of three more | 13.7 | 2.7 |
| To usable at the first asking after a start, with dictionaries and designs to make | 22.4 | 1.7 |

A second run, on a fresh load and with the medians of five askings beside DuckDB's, gave 5.3 times to usable and 2.65 to exact.

**A usable answer for a tenth of DuckDB's CPU is still missed.** Every exact answer is cheaper than DuckDB's but that of one lane's month.

## Wrong guesses

- **A row from the copies was to cost 15 ns, and costs 34**: half to find it and half to gather five columns. So the index loses to the pages once a search wants a fifth of the rows, and it declines there.
  Lanes are more skewed than was assumed, so the first quarter of the headline's pairs still goes by the pages.
- **Copies of outliers were to gain a sixth.** Most of those rows were pinned already.
- Scanning 64,000 rows at a time under a focus, in place of 32,000, gained nothing. Frames of 2,048 rows lost 8% again.
- Adding a count and a sum as one vector takes the same 1.1 ns as adding them apart.

## What stands between the loop and the roofline

The headline's plain scan takes 8 to 10 ns a row on this host, against an aim of 5.

| Part | What to try |
|---|---|
| Adding to 20,000 groups is a quarter of that, and twice what the loop takes by itself. It waits for the sums, which the frame's columns push out of the second cache. | Values of 32 bits, so that a frame is half the size. |
| Checking, unpacking and widening pages is two fifths. | Longer pages, which is a new format. |
| A first round of many groups costs 80 to 250 core-ms, for moments that are built, shipped and merged for groups of a few rows. | Send only counts for groups that are far from the largest, and state no interval for them. |
| A round costs about 100 µs for each segment, in cache misses with no part over 5%. Every stride seeks in every segment, so a usable answer still grows with their number. | Fewer and longer first strides where segments are thousands. |
| A month of one lane takes 1.8 times DuckDB's 37 core-ms. Its coordinator alone takes half of those 37, and its band of time has two months more. | Narrower bands for recent rows. |
| A distinct count of texts is usable only at its end, and is a tenth of the usable total. | An estimate with both bounds. |
