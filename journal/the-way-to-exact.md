# The way to exact: two cliffs, the cold start and the loop

## The problem

At 4 billion events, runs to exact take most of the cores, and a row of the headline costs 35 to 56 ns where a table of 400 million shows 9 to 12.
Profiles of a small cluster found two reasons, neither of which any benchmark showed. `make bench-scan` was given a case for each.

| | At a small size | At the real one |
|---|---|---|
| Moments | A query ends with one plain scan, which keeps none. | No scan is soon over, so they are kept to the end. Slots were over half of that profile. |
| [Codes by row](codes-by-row.md) | They fit in a sixteenth of the memory. | They do not, and the rest are gathered. That was 39% of a scan. |

## What each change gains

The headline on 100 million events that are sharded by their own key, of which it reads 51.6 million. There were two workers of two threads, one copy and 16 partitions,
on a Zen 4 whose 32 cores had a load of 120 to 400. Figures are core-seconds of all nodes, as medians of 7 or 15 askings. *Before* is a release build, and *after*
is fully optimised only in the crates that scan. The exact answers were equal. Believe no gap under 15%.

| Change | Case | Before | After |
|---|---|---|---|
| Each row is its own square | `max_step` 0.25, which keeps moments (one run each) | 4.20 | 1.08 |
| Codes go to files | 1.5 GiB a worker, straight to a plain scan (two runs each, in turn) | 1.27, 1.27 | 0.76, 0.77 |
| Rows are read by their bits, and tests go by bytes | A plain scan, against the build with only the other changes | 0.60 | 0.55, 0.53 |
| | The same for `margin_share_by_region` | 0.52 | 0.44, 0.43 |
| A partner's stores are asked for ahead | The first usable answer after a restart, each a single asking | 2.0, 2.4 | 1.6, 1.6, 1.7, 1.8 |
| | The same under the profiler | 3.1, 3.4 | 2.4, 3.0 |

The first two rows include the third change. Finding a few groups' slots once for each run of rows was not timed by itself.

## Release builds: only the first gain shows

`tests/bench_scan.py 1e8`, on one worker of four threads on a machine that ran nothing else. The two builds ran in turn, three times each. *Before* is `e13b7271`, and *after* is `718be7b1`,
which has these changes, and none to the sampler. A run to exact includes its rounds to usable.

| Core-seconds | Before | After |
|---|---|---|
| With moments kept | 3.25, 3.14, 3.77 | **1.40, 1.18, 1.33** |
| A plain scan | 0.85, 0.77, 0.99 | 0.95, 0.74, 0.83 |
| With more codes than memory | 1.38, 1.27, 1.60 | 1.41, 1.41, 1.49 |
| The first usable answer after a restart | 1.58, 1.31, 1.65 | 1.61, 1.44, 1.49 |

**The files gained nothing there, and the cause is not known.** That run was not profiled. It differs from the one above in having its folder on a disk and not in memory, one worker for two, and the generator's own data.
[With partners of a large cluster's size, they do gain](a-page-at-a-time.md#the-codes-in-files-stay). The gains of the loop and of the cold start are within the noise.

The mix at 400 million events on four workers was run once for each. To exact it took 14.6 times less CPU than DuckDB before and 12.9 after, and the headline 19 and 17. The second run's processors
waited 254 s for their host, against 18, and queries that these changes hardly touch were up to 1.7 times dearer in it, so it shows neither a gain nor a loss. **The aims of 25 and 40 are missed.**

## Moments

A partition has 32 squares at first, and 16 or 32 more each time that its sample doubles. With 20,000 lanes, a square of 8,000 rows meets some 3,000 groups, and each takes a slot
that is found by a hash, filled, and closed into the group's moments.

| Option | |
|---|---|
| A dense array of sums for each square, swept at its end | The same statistics. On paper the sweeps cost 3 ns a row, since most squares have fewer rows than there are groups. Not built. |
| Stop keeping moments once the answer is usable | Intervals would stand still for most of a long query, or rest on rows that their estimate has outgrown. Not built. |
| **Each row of a shuffled range is its own square** | It is the limit of cutting a range into parts, which was done already, and rests on the same shuffle. Chosen. |

A row that is set against nothing overstates its group's variance by up to `1 / (1 − f)`, where `f` is the group's share of a segment. For an unfiltered sum with no groups that has no bound,
so the rule holds only where a key has 1,024 values. It depends on the plan alone, and a replay finds the same variance wherever its rounds end.

On 2 million dealt rows in 2,000 skewed lanes, with 300 seeds, the first intervals of two means covered 96.0% and 96.3% for the five largest lanes, 95.6% and 96.1% for the next 15, and 97.5% and 97.7% for lanes 21 to 200.
The mean square of an error, over that of its half-width, should be 0.236 with the rule's factor of 1.05. It was 0.230 to 0.247 for the large lanes. One earlier trial of 60 seeds and five lanes gave 0.317,
which is four standard errors out, and did not come again. Pairs gave 0.244 there.

## Codes

| Option | |
|---|---|
| Pack all codes in memory | It moves the cliff by a factor of two, and slows those that fit. |
| Side files with names | They would outlast a restart, but a code means nothing to another build of its column. |
| **Nameless files in the format of a segment** | They are packed and checked by code that exists, and the kernel may take their memory back. Chosen. |

A file is read only while it is all in memory, since a gather is quicker than a disk, and only for rows that lie close together. The headline's codes take 10 bytes a row in memory and about 5 in files,
which may have four times the room. So on paper the cliff lies about nine times further out. A worker of 8 GiB with 300 million rows was not tried.

## Wrong guesses, and what was dropped

- **The cold start was put down to the order of a partner's segments.** They were sorted by their keys already. A small table has few bands, so each segment is strewn over megabytes, and every store waited for memory.
  Filling fell from 27% of a cold profile to 15%. Another 35 to 40% is the kernel clearing new pages, which is slow in this virtual machine, and is most of what is left.
- **Picking was taken for a third of a scan, and was a fifth.** The profile had the rounds before the scan in it. Compressing then gained less than that, since half of picking a code was the wait for its memory.
- **Keeping a polynomial's sums in registers** took 1.3 to 1.4 ns a row as the compiler makes it, against 1.1 a term at a time. It came in "Keep a polynomial's sums in registers, and test values by bytes",
  and left in "Add a polynomial a term at a time again". Written for AVX-512 by hand it takes 0.65, which is a twentieth of a scan and a second copy of the logic.
- **Adding to a group's sums took 1.1 to 1.2 ns a row in a loop by itself**, whether its place was asked for 128 rows ahead, 24, or not at all.

## What stands between it and the roofline

A plain scan costs about 10 ns a row on that loaded machine, against the roofline's 2.2 on a quiet one. **The profile is flat**, so no further change of one pass will halve it.

| Share | Part | What to try |
|---|---|---|
| 17% | Other passes over a frame: widening to 64 bits, tests, bounds | Values of 32 bits from the page to the polynomial, which also halves what passes through the second cache |
| 14% | Adding to the groups | |
| 14% | Picking codes and pages, most of it the wait for 10 bytes of codes a row | A flag as one bit, and none for a join that a later one implies |
| 10% | Checking and unpacking pages | |
| 9% | The polynomial | Those 32 bits |
| 5% | Copying lists of rows, and clearing buffers | Make a list only when something asks for it |

With moments a row costs about 4 ns more. Its group is looked up in the grid, and its product is added in a pass of its own. Sums by cell, with the products beside them, would spare both.
