# A page at a time: the fused loop, and what corrections cost a scan

## The problem

At 4 billion events on 40 machines, runs to exact took over half of the workers' CPU. [The profile of a scan was flat](the-way-to-exact.md#what-stands-between-it-and-the-roofline), so no change to one pass could halve it.
A fifth of that work was there only because quotes were being corrected: every row's key was hashed against the log of changes, often twice.

`tests/bench_scan.py` now has that shape on one host. One worker of two threads and 8 GiB has 100 million events in 4 partitions, with the quotes in side files and 5 million tariffs.
A step of an eighth keeps the moments to the end, and each asking can follow a correction of ten quotes, ten tariffs and ten events.

## The loop

`execute/fused` reads a page of each column, and takes its 256 rows to their groups' sums while they are in the first cache.

| Choice | Why | What lost |
|---|---|---|
| It is offered the rows that the scan's own filters leave, and applies only the joins' flags | Texts, masks, focus and indexes of busy values then need no second form. | A whole second scan, which [an earlier entry](the-loop.md#wrong-guesses-and-what-was-dropped) turned down for that reason. |
| No row is picked. One that is not wanted goes to a spare cell. | A flag removes 1% of the rows, and made every column be compressed and every row be listed. | |
| A flag is not read if a later join's implies it | | |
| Values have 64 bits | A patch is then one store, and a page with large values needs no other loop. | 32 bits, with the page's least folded into the polynomial. Not built. |
| A cell has its count, its sums and their products side by side | With moments a row took a look into the grid and two more passes. | |
| A measure that is the same in every row with no NULL has no sum of its own | The count of an `AVG` is such a one. Rows with a NULL are added one by one. | |
| Each slice has its own block of cells, where those are few | So queries of a few groups gain while they keep moments too. | |
| Whatever might overflow is given back | The bounds come from the pages themselves, and SQL's rules stay in one place. | |

## Corrections

| Change | Before | Now |
|---|---|---|
| A side file's touched rows are listed once a sixteenth of its segment has been tested | A whole scan tested every key, and then read them all again to list them. | About one pass for each correction. |
| Keys are hashed as they are unpacked, with no division and no branch | Three passes over 64-bit values. | |
| Touched rows are sought among ranges | Every row's number was listed, even where no row was touched. | |
| A partner's codes by row are kept, and their touched rows are gathered | Any segment that might have a changed key lost them, was gathered, and had them made again. So did every older query that was still running. | One pass over the keys, which serves all the versions between. |

A filter of each segment's keys would spare those passes too. It takes over a byte a row, for each copy, to save about a nanosecond a row for each correction, and was not built.

## Writing a page

Dealing, ordering and filing codes all end in `Numbers::write`, which led the profile of the first askings on 40 machines. It divided every value twice, and took NULLs one by one.
It now multiplies by an inverse, in vectorised loops. The format is the same. It was not timed by itself.

## Figures

Release builds of `b78bbde8` and `745da51c`, in turn, on a Zen machine of 32 cores that ran nothing else. Figures are core-seconds of all nodes to exact, rounds to usable included.
Each is the median of three askings in the benchmark's shape, on copies of one cluster's files. The headline reads 50 million rows.

| | Before | After |
|---|---|---|
| The headline, ending in a plain scan | 0.96, 0.73, 0.86 | 0.64, 0.67, 0.65 |
| The headline, with moments kept | 1.36, 1.12, 1.19 | 0.86, 0.94, 0.88 |
| The same, after corrections | 2.43, 2.04, 2.34 | 1.45, 1.63, 1.40 |
| `margin_share_by_region` | 1.28, 1.27, 1.20 | 0.64, 0.67, 0.70 |
| The same, after corrections | 1.91, 1.60, 1.65 | 0.97, 1.11, 0.88 |
| `one_lane_spot_or_contract`, after corrections | 0.41, 0.36, 0.42 | **0.43, 0.46, 0.51** |
| `price_against_market`, which was not changed | 1.59, 1.47, 1.58 | 1.55, 1.56, 1.55 |
| **The mix** | 0.91, 0.80, 0.83 | 0.60, 0.64, 0.61 |
| **The mix, after corrections** | 1.46, 1.25, 1.40 | 0.93, 1.04, 0.91 |

The calm rows show the loop's own gain. What corrections add to the mix fell from 0.55 to 0.33, and those four changes were not timed apart.
One lane costs four times as much after corrections in both builds, and a little more in the new one. A patched column takes its segment's order by value away, and we suppose that the search then sets off a listing that it does not repay.

At 400 million events on four workers, sharded by their own key, each build ran once. **The aims of 40 and 25 are still missed.**

| Times less CPU than DuckDB, to exact | Before | After |
|---|---|---|
| The headline | 17.2 (3.14 core-s) | 26.8 (1.93) |
| The mix | 15.3 | 20.8 |

### The codes in files stay

With 1.5 GiB for the worker, most of the tariffs' codes go to files. The headline, by a plain scan:

| | Before | After |
|---|---|---|
| Gathered, before any codes are made (six askings) | 1.27 to 1.48 | 1.06 to 1.30 |
| With the files | 1.06, 0.98, 1.15 | 0.60, 0.75, 0.84 |
| With all codes in memory | 0.96, 0.73, 0.86 | 0.64, 0.67, 0.65 |

So files save a quarter in the old build and a third in the new. [The run in which they gained nothing](the-way-to-exact.md#release-builds-only-the-first-gain-shows) had tariffs that fit the cache, and quotes whose keys
follow time, so its gathers were cheap, and it read five files in their place. That is the likely cause. That run was not repeated to prove it.

## On 40 machines, corrections got dearer

Beside writes, the headline took 45 core-s to exact where it had taken 35, and `margin_share_by_region` 57 for 45, in one run of each build. The later build had other changes too.
One scan slept for 40 s, apparently in thousands of small seeks of changed keys.

Reading the code found a cause that the benchmark cannot show, since it corrects only between askings. A key that changed again after a query's snapshot was never remembered, so a busy one was sought anew for every frame.
A task now keeps what it has sought itself. **That has not been measured, and it does not explain why the new build was dearer than the old**, which had the same fault.
The profile there led with `Patches::changed`, which the fused loop calls a second time for the touched rows. Look there first, with a busy quote among those that are corrected.

## Wrong guesses

- **The loop was expected to take 3 ns a row, and on a crowded host took about 8.** The rest of the headline's 13 is its rounds to usable, which search. On that host its first version gained only a fifth.
- **A polynomial with a loop over each term's factors** took 0.29 ns a row by itself, against 0.51 a term at a time. In the engine the compiler left its products on the stack, unaligned, and it took over twice as long as
  before. A case for each number of factors leaves only the sums to be kept.

## What stands in the way

Shares of the worker's CPU for the headline, by the first version on the crowded host.

| Share | Part | What to try |
|---|---|---|
| 20% | Checking and unpacking pages, and waiting for them | Unpack straight to the loop's width, with the checksum in the same pass. |
| 10% | Widening to 64 bits | Values of 32. |
| 9 to 14% | Adding to cells, half of it the wait for the cell | Ask for a page's cells while the next page is unpacked. |
| 9% | Cells and the polynomial | |
| About 40% | Rounds to usable, outliers, and each round's 20,000 groups | |

- A key that is computed, such as a month, a measure of floats, and a filter that leaves under a third of the rows all go by the steps.
- `price_against_market` is now an eighth of the mix, and was only profiled. No function of the engine has over 7%. Picking rows by their numbers has 11%, and the senders' slots and routing another 11%.
  Its aim of 0.5 core-s is missed. Its 10 ranges were within 1% of each other on one worker, which says nothing of 32 owners.
