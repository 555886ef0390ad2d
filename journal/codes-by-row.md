# Keeping a partner's codes by row

## The problem

In an exact margin by lane over 53 million events and 7.5 million quotes, gathers took 54% of the CPU even [a segment at a time](dealing-segments.md#reading-a-segment-at-a-time).
A segment's quotes span 2 MB of each array, and the core's cache holds 1 MB. The join index had been measured at 2.5 ns a row on a quiet machine; on a busy one, this chain cost 26.

## Options

| | |
|---|---|
| Store every partner of a few million rows in side files | They are patched after a change, but each new column is first sought at three to six times a partitioned lookup's cost. Not measured here. |
| **Gather, and keep the codes of a segment that is read often** | No first asking is dearer. The codes are made once a segment has been gathered twice over, so at worst gathering costs half as much again. Chosen. |

## Figures

Core-seconds to exact, on four workers and four cores of a loaded machine, alternately. The answers were equal.

| | Gathered, two runs | Kept by row, two or three runs | The asking that makes them |
|---|---|---|---|
| Margin by lane | 2.4 to 3.6 | 1.3 to 1.6 | 3.4 to 6.8 |
| Margin share by region | 2.0 to 2.7 | 0.9 to 1.1 | 4.6 |

## The second design: in the background, and across changes

At 400 million events the headline came to cost 7.5 to 11.5 core-seconds, where a projection had taken 4.1 to 4.5. We suspected the gather of tariffs through quotes, and segments that lacked side files.
Neither was the cause. Quotes of that size are kept on every worker, and once the codes were there the join cost what a flat query of five columns does: 2.5 to 2.8 against 2.6 to 3.1 at 200 million.
But each of three copies had to be gathered twice over first. So the codes came in the course of six to nine runs to exact, and those were the runs that were timed. Any change to a partner then outdated them all.

| Change | |
|---|---|
| Tasks wish, and the worker makes codes in the background | After four queries of the column, however little they read. It took 3 to 6 core-seconds after the fifth asking. |
| A task looks its segments up once | It had asked a cache for each batch and column, which was 3% of an exact answer and 6% of a usable one. |
| Neighbouring rows are copied together | Reading the codes fell from 19% of 3.5 core-seconds to 12% of 2.0. |
| Flags are kept too | No key is then decoded at all. |
| Each version is compared with the one before | Only chunks that differ are read. A segment keeps its codes unless its zones may have a changed slot. Not timed by itself. |

Core-seconds for the headline at 200 million events, with three copies on four workers, on eight cores of a machine with a load of 100. Each run restarts the cluster, asks five times, pauses, and then asks six times
to usable and to exact in turn. Figures are the median and the worst of the last five. The builds ran alternately. Only the first was fully optimised, and the second had other changes too.

| | Exact | Exact, worst | Usable | Usable, worst |
|---|---|---|---|---|
| Made by a scan | 2.66, 2.93, 4.48 | 5.98 | 0.61, 0.63, 0.65 | 0.86 |
| **Made in the background** | 2.00, 2.04, 1.81 | 3.44 | 0.70, 0.58, 0.69 | 1.44 |
| Never made, two runs at another time | 4.48, 4.77 | 5.32 | 1.00, 0.90 | 1.44 |
| Quotes in side files and tariffs gathered, one run at another time | 2.79 | 3.11 | 1.03 | 1.34 |

So storing loses to codes by row where both are possible: a stored column is checked, unpacked and picked. A usable answer gained nothing, and its worst is dearer, because a holder that is asked for a partition for the first time makes its codes then.

Patching an outdated segment's codes would save about two thirds of making them again, by our estimate, and was not built. What is left of an exact answer is mostly the scan and the sums.
One part is the join's own: its flag removes 1% of the rows, which turns every column's plain read into a picked one.

## A pattern on a partner with millions of texts

TPC-H's query 9 had become 2.8 times dearer. A column with over 262,144 texts had no verdicts by code, so `LIKE` was put to each joined row, and waited for memory each time.
The tasks of a query share one byte for each text instead. On made-up tables of that shape, with 12 million rows and 400,000 parts, three warm runs took 0.7, 0.7 and 1.6 core-seconds, against 2.2 to 2.4 before.
The same joins as steps take 0.44, so columns still lose there.
