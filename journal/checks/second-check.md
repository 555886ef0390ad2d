# A second check, with a second workload

The fault suite had stopped finding anything. But all of its questions were COUNT, SUM and AVG over one table or an
inner join, only one table grew, and faults came one at a time. A second checker, working from the promises and the
documents alone, kept the harness and the judge, and changed those three things.

## The true answer, when every table grows

The first workload's truth is a sum over loads, which holds only for additive questions about one growing table. So
the [music workload](../../tests/faults/music.py) replays the very bytes that it sent into DuckDB, in the order of their
acknowledged snapshots, and asks each question of each snapshot that a client saw. The answers go into the record, so
the judge is still a pure function. It costs 5 to 100 ms a question, after the run.

## What it found

No load was lost and no exact answer was wrong. All twelve were mended in the engine, and were gone at `ed6c344`.

| Seen at | Promise | Finding |
|---|---|---|
| b125a95 | 2 | A shuffled left join in which one key has 320 partners: small groups' first intervals covered 19% of 120 runs. |
| b125a95 | | The same join, cached or gathered, stated no interval even at 94% read. |
| b125a95 | 2 | AVG in a shuffled join with a key hot on both sides: the last interval covered 89% to 92%. Now 97.6% or more. |
| b125a95 | 2 | VAR_POP of a heavy tail, small groups: 90.8%. Now 97.2% or more. |
| b125a95 | 2 | The mean of `1 / x`, where `x` runs through zero: 65% of the 23 runs that stated an interval. Now none is short. |
| b125a95 | 3 | With one worker cut off from half the others, exact-only queries and second passes hung for as long as the cut. |
| b125a95 | 4 | A resumed shuffle gave other bounds at the same fractions, up to 3% narrower. |
| b125a95 | 5 | A coordinator cut off from its client kept the workers on its side busy: 3.8 of their 4 cores, until the cut healed. |
| 08eae0a | 3 | An exact-only query that was retried after its snapshot's history had run out failed for good. |
| 08eae0a | 5 | MEDIAN over an unbounded window frame kept a core busy for 8 s and more after its cancel. |
| 8146b08 | 4 | A resumed aligned join gave bounds up to 0.15% narrower. This came with a mend to the intervals. |
| 8146b08 | 2 | The first finding was rare but not gone: in 2 runs of 120, a large group missed by over 5 half-widths. |

The two of 08eae0a, VAR_POP and `1 / x` were found and checked again by hand, and are not in the suite.

- **Pooling an update's columns hid a shortfall.** A wide COUNT beside a narrow AVG averaged out to a pass. The music
  workload's columns are now judged one by one.
- **The cut-off coordinator was found only on separate machines.** The suite had spared clients from every cut, on the
  grounds that a coordinator which still has clients is the danger. `cancels` now loses a client's packets too.
- **Checking again after the mends paid.** The last two findings were made by a run that was meant as a rehearsal.

## Where the judge was wrong

Both were corrected in 0633b68, and reviewed by someone else, who had the second tightened (122f675).

- "The bounds did not change" allowed each bound a millionth of itself. A bound near zero failed on rounding that was
  a ten-millionth of the width. It is now a millionth of the larger bound.
- "No large group misses by five half-widths" is false of a median of whole numbers: the truth was 55, and the interval
  54 to 54.125. That column covered 99.4%. It may now miss by one step.

## Tests that had been weakened

The shuffle's tests had been rewritten in da11b81, c16cc14 and 80da9d0, and four were less strict than before. One lost a
single worker in each query instead of two; one compared key ranges instead of workers; one had an easier filter; and a
memory limit had gone from 256 MiB to 1 GiB, which even the unsplit join passed. 05a0238 and 5caf78f restored them.

The rule that voids a `cancels` trial in which a worker had no work was kept: such a trial says nothing of that worker.

## Other runs of that time

The whole suite passed at `ed6c344`, on one host and on seven machines. At 8146b08 and a load average near 280, one shuffled join in `workers`
was still at 87% after its 60 s; that was put down to the load, and not traced. At db1c50d, `every_copy_slow`
[covered 92%](../fault-suite.md#one-hot-key-covers-92). There and at 42e1ce0, `cancels` failed because a worker had no work to stop.

Fuzzing, by `make fuzz`. The file readers and a worker's port each had an hour with no crash, on builds from before the
last fixes. A coordinator's node port had an hour at d42dbd0: 2.2 million damaged requests, and no crash. The SQL entry
point had an hour on each of two seeds at d42dbd0, and of two more on a build of dd59fad from just before its rebase: 588,000
queries, with no dead or bloated node, no silence and no internal error.
