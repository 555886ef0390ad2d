# Finding the rows of a correction, and committing it among other writers

**The problem.** A correction [rewrote every segment that it touched](correcting-by-rewriting.md). On 10 million events one row wrote 32 MiB, and
1,000 scattered rows rewrote the table. It asked each segment in a call of its own, decoded the condition's columns whole, and was refused if
anything at all had landed meanwhile.

## What is written

| The rows that match in a segment | Way | Why not the next |
|---|---|---|
| Up to 32 MiB of new values in all | A mask. The values come back with the row numbers, and become one small load. | Building at the holders would leave a crumb in each partition. |
| Up to 8 million rows in all | A mask. The holders build only the changed rows. | Rewriting encodes every row. |
| More, or over half the segment | The segment is built again. | A mask would only make compaction do the same a moment later, and a coordinator cannot hold the numbers of a whole table. |

The three limits were chosen, and not tuned. The worker decides, since only it knows the sizes, so a reply is bounded whatever matches.

On 10 million events, 4 workers on 4 cores of a host with a load average of 80 to 98, `tests/bench_corrections.py 1e7 --repeats 5`. Old and new ran
alternately, three times. The old build was fully optimised, and the new one at `opt-level = 1`.

| | Rewriting: ms | CPU, ms | KiB written | Masks: ms | CPU, ms | KiB written |
|---|---|---|---|---|---|---|
| UPDATE of one row | 311 to 334 | 356 to 390 | 33,100 | 57 to 69 | 50 to 52 | 68 to 100 |
| DELETE of one row | 299 to 349 | 340 to 384 | 33,000 | 60 to 62 | 36 to 40 | 50 to 60 |
| INSERT of one row | 48 to 80 | 28 to 42 | 58 | 68 to 79 | 48 to 54 | 57 to 65 |
| UPDATE of 1,000 rows | 2,697 to 2,971 | 9,916 to 11,432 | 1,058,900 | 77 to 100 | 94 to 98 | 330 |
| DELETE of 1,000 rows | 2,508 to 2,991 | 9,326 to 10,470 | 1,059,400 | 72 to 86 | 62 to 68 | 138 to 256 |

An INSERT takes the same path in both, so its row shows what the lower optimisation costs. The seeks and the masks came in one change, and
their gains were not measured apart.

**Where the rest goes.** With the files in memory, one row takes 25 ms, of which `SELECT 1` takes 6, and the profile is flat: waking threads
is the largest part. On the disk there are about 13 syncs in a row, of 0.3 to 4 ms each on that busy host: the builder's, the other homes', the log's, its mirrors'
and the marks'. Each stands for a promise, so none was taken out. The confirmation of copies that are under a second old was.

A build of a few rows used to wait for the memory budget, behind any compaction. Work of under 4 MiB has a queue of its own.

## Tests that must not rest on statistics

The planner's ranges are clamped to what the table holds. `id > 90` on ids up to 100 becomes 91 to 100, which would miss a row that is loaded while the
statement runs. So the planner's ranges only choose among the segments that it saw, and the tests that workers put are taken from the literals alone.

## Racing

| Option | |
|---|---|
| Refuse a change if the table has had any other | Every commit sends all other writers round again, and they queue in effect. |
| Check only the rows that are deleted | Snapshot isolation. An UPDATE of a row that another has just moved into a new segment is caught, but one of a row that has just come to match is not. |
| A lock in the catalog | Two more entries for each statement, and a dead holder stops everyone. |
| **A standing search, checked inside the commit** | The catalog checks the versions of the masked segments. The coordinator checks that statistics rule out every new segment, and otherwise asks a worker about just those. Files are made again only if other rows are found. |

That is optimistic, so a slow writer can lose for ever. The loser therefore *claims*, by a message to each coordinator, on a lease of a second. Safety
does not depend on it. The first design (`57a59f6c`) claimed the whole table after two losses. But a look at a new segment that turns out not to matter is a loss too, so
writers to different rows queued behind those that were fighting. The second claims only the rows, from the first loss, and the table after eight.
In the short `writers` scenario, one run of each, a writer to its own rows took 0.17 s at the median and 1.2 s at most with the first, and 0.16 s and 0.4 s
with the second. The host's load and other changes differed too, so that shows little: the second was chosen since it keeps the promise by construction.

A claim names rows by their place, and each update moves them. So a writer that has once met a claim waits until it ends, whatever it names by then.

**Under faults.** The whole `writers` scenario, with the first design: 1,009 updates acknowledged through 13 faults, and 39 readings, with no violation.
With the second, beside `corrections` on the same four cores: 960 updates and 15 readings. No promise was broken in either scenario, but both failed
`the_test_was_real`, since one of the analysts' joins had come to be planned as joined columns. The scenario was written by the author of the write path, so it is no independent check.

## Undo

To an undo, a segment with another mask is another segment, so unwinding and replaying work as they did. A segment that has ever had a mask comes back
as a new file. That costs a build, and buys a rule which the standing search needs: under one id, rows only ever leave.

**Weak spots.** A replay rewrites segments for each later correction, and corrections can now come a hundred times as fast. It cannot pass a MERGE or an upsert at all. Masking the
load's own rows where they have come to lie would cost only those rows, and is not built. A DELETE still rewrites the segments of a projection, and an UPDATE empties it.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### What a correction costs

| The condition has | Its rows are found by |
|---|---|
| `=` or `IN` on the shard key | One seek for each key, in the segments whose partition and range allow it |
| A range of a number or a time | Reading that column, in the segments that overlap the range |
| `=` or `IN` on another selective column | Reading it in the segments that may hold the value |
| Anything else | Reading the columns that it names |

A segment that loses over half its rows is built again at once, and not masked. So are the segments beyond a statement's first 8 million rows.
[Measurements](checks/results-up-to-2fd20bee.md#corrections).

### Several writers

A statement takes effect at one instant, on exactly the rows that the table has then, whichever coordinator takes it. No update is lost.
Writers take no lock. One that is overtaken looks at what the other wrote, and writes again only if that touched its own rows, or a
segment that it was building again. It then claims those rows, and younger statements to the same rows wait for its commit. Only one that is
overtaken eight times, or three if its attempts are slow, claims the whole table. Loads then wait for up to a second.
An undo that loads keep overtaking makes the table's other changes wait for it: for half a second at first, and never for over 32 s at a time.
