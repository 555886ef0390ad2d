# Running what cannot be estimated

**Problem.** Any SELECT must get its exact answer, and keep the promises on exactness, fractions and cancelling.
datafusion-distributed 4.0.0 plans and shuffles such queries well, but was not written for nodes that fail.
These hazards were found by reading its source, except where a test is named.

| Hazard | What is done |
|---|---|
| A producer that panics, or whose runtime ends, closes its stream as if it were whole (`spawn_select_all` ignores its tasks' results). That would be a partial answer marked exact. | Panics are recorded by a hook, before the stream can end. After the last row, every member must confirm that its sandbox is still open and has had none. |
| Nothing stops a stage whose coordinator is cut off, and plans are kept for ten minutes. | Each attempt has its own runtime and `Worker` on each node, under a lease. Both are dropped whole. |
| A join can run for hours without yielding. | `interrupt.rs` |
| A task's session points back at its `Worker`, so a dropped worker would never be freed. | That pointer is left out. A node's streams to itself then go over loopback. |
| Our errors become text at the first hop, and a broken link looks like any other failure. | Errors carry a label (`ballpark-error`), and link failures are marked where they happen (`stages.rs`). |
| Every task of a stage streams to every task of the next. | At most 16 workers take part. They ask other holders for just the columns that they need. |
| A lone task runs on the coordinator, which holds no data. | The same remote read. It also lets the coordinator run a whole plan that cannot be distributed, such as a recursive one. |
| It wants scalar subqueries turned into joins, which repeat rows where SQL demands an error. | They are run first, and their values written into the plan. |
| Hash joins do not spill. | An attempt that runs out of memory is made again with sort-merge joins. |

**Fractions.** An attempt that is lost takes its work with it, yet a fraction must be true and never fall. It is
defined as the share of an input's rows that any attempt has read. So it stands still while a retry catches up,
and can be 1 well before the answer. Reporting 0 until the end would also be true, and tell the analyst nothing.

## Measured

With 5 workers and 4 million events, on a shared host at a load of about 150:

- Three joins that would run for hours stopped using CPU within 0.05 s of their client's disconnecting, and 1.2 to
  1.3 s after their coordinator was paused.
- Five clients ran three queries for two minutes while a random node was paused, or a worker killed, 34 times. All
  485 queries ended exact, with the answer of the calm run, and no fraction fell. The slowest took 22 s.
- After 125 cancelled joins, no thread was left over and memory had not grown. The allocator keeps 100 to 270 MB of
  what a worker has freed.

## Found by tests

- With 160 MiB a worker, a sort-merge join of 6 million rows failed for memory although both sorts could spill:
  one could not get its first 1.8 MB. Limiting each merge to four spilled runs mended it.
- A nested-loop join that runs out of memory executes its input a second time, which a stage does not allow. The
  attempt fails as a bug, and the coordinator then runs the plan alone: right, but slow.
- With 160 MiB, a run failed because an aggregate of 1,000 groups could not get 5 MB: the fair pool
  shares out only what the sorts have left. Every operator is now granted its first 8 MB (`budget.rs`).
- A worker that was cut off from some of the others, but not from the coordinator, hung every query for as long as
  the cut lasted: a stream across it neither ends nor fails. Members now ping each other, and a pair that cannot
  is left out of the next attempt. So are workers that online queries have found slow.
- A window whose frames are huge went on for at least 8 s after a cancel. Its aggregate now checks too.
- A retry failed for good once the snapshot's history had run out, though its files were all there.

## A query that takes longer than the time between faults

It started again for ever: with three workers killed in turn, one was not done when it was given up after two
minutes.

| Option | |
|---|---|
| Fewer members after each loss | Half as many fail half as often, and take twice as long. The odds stay the same. |
| Keep each stage's output on disk | The real cure, and a rewrite of what datafusion-distributed does for us. |
| **Also run it on the coordinator alone** | Its reads go to whichever holder answers, so no worker's loss stops it. |

The third is built (bfd425d). It starts at the second loss, beside the distributed attempts, because in a large
cluster those are still likely to win. It needed one more fix: an attempt knew only the holders that were up when it
began, and it begins just after one has failed.

## Not done

The second of these, and starting again from nothing, were [taken up later](exact-work-across-a-loss.md).

- A query starts again when its coordinator is lost. One that takes a coordinator alone longer than the time between
  *that* machine's failures, while its members keep failing too, may never finish.
- A query uses at most 16 workers and 4 streams a stage on each, however large the cluster.
