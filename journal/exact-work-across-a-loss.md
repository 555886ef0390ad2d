# An exact-only query's work across a loss, and answers of any size

**Problem.** An attempt held state on every member, so losing one lost everything.
 It used at most 16 workers, since every task of a stage streams to every task of the next. And its
answer was held in memory, and so limited to 256 MiB.

## What survives

These were weighed by reading datafusion-distributed's source. Only the last was built.

| Option | |
|---|---|
| Retry one task, and skip what it had sent | Its consumers have mixed its rows into their state, and a second run need not give them in the same order. |
| Keep each stage's output on disk, as Spark does | All the tasks of a stage run at once and end together, so a loss in the middle of the scan, where the time goes, finds nothing finished. A task that is run again may also give other rows (a LIMIT, ties under ROW_NUMBER) than those that later stages have used. |
| Send partial results to the coordinator in waves | Survives any worker, but every wave's groups pass through one node, also when nothing fails. |
| **Keep the output of each scan's fused steps where it was made, in runs** | It depends on no other node, so it is right whatever became of the attempt. Everything above it is computed afresh, so nothing can disagree. |

A run ends by time and not by rows. With a fixed number of rows, either a slow query has no checkpoint when it is hit, or
a quick one flushes its partial aggregate too often. A checkpoint is named by a hash of its fragment's encoded plan, which
includes the materialized rows that it joins. So a plan that changes between attempts only loses the saving.

Checkpoints are in memory: they are usually partial aggregates, a failed write need not be handled, and the disk is left
to spills. The price is that a scan with a large output keeps nothing.

**A wrong turn.** The test of a 1.2 GB DISTINCT on nodes of 1 GiB began to run out of memory. A smaller limit on checkpoints
changed nothing, so the queues between operators were blamed, but neither half the streams nor a quarter of the pool
helped either. It was the checkpoints after all: their size was taken by a function that counts only views of text, so a
plain text column seemed to take 16 bytes a row.

## All the workers

Scans run on every holder. What cannot grow with the cluster is the number of streams in a shuffle, so its receivers are
chosen from the rows that may cross it. The first version used the estimate of those rows, which was a hundred times too
low for TPC-DS 78 and would have put a whole shuffle on the coordinator. It now uses a bound: the rows that the scans
decode, or the product of the keys' domains. Members ping only those that they read from, where all pinged all.

## Large answers

Sending rows as they come would break the third promise: a stream that was cut short looks whole, and only the members'
reports after the last row tell. So the answer is spooled. A list of batches in an IPC file was written first, and
would have changed every protocol's cursors and portals. Writing each column to a file of its own, and mapping them as one
batch, changed only the two places that converted a whole answer at once.

The test of it hung once shuffles were no longer compressed. datafusion-distributed sends all of a task's streams in one
request, under one buffer limit. A merge of sorted streams waited for one while the others had filled the buffer. Any large
ORDER BY could have met that. Gathered streams now have a request each (`transport/src/stages.rs`).

## Not done

- Nothing survives the coordinator.
- Steps above the first shuffle start again: a join of two large tables by a key that shards neither, a large sort, a window.
- Unmeasured beyond 20 workers.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Workers, and losing one

Every worker that holds rows of the query scans them, unless the query is so small that fewer are quicker. One with a window that says `IGNORE NULLS`
is computed on the coordinator. If a worker is lost,
the query carries on with the others. It keeps:

- every result that it has materialized;
- the *checkpoints* in the other workers' memory, which hold what their scans, and the joins and partial aggregates fused
  with them, have given. A worker makes one whenever its work has grown by a quarter.

It repeats the lost worker's share of those scans, and whatever lies above the first shuffle. A scan that gives more than
64 MiB a second is repeated too, and so is what does not fit in a thirty-second of a worker's memory.

After two losses the coordinator also runs the query alone, which no worker's failure stops. If the coordinator is lost,
the query starts again on another.

### Large answers

No row is sent until every worker has vouched for all of them. So an answer of over 16 MiB is written to the
coordinator's disk, and is sent from there as fast as the client takes it, by HTTP, the PostgreSQL wire or Flight SQL.
It counts against `--exact-spill`, like the query's other files. Each part is checked as it is read back. If the disk has damaged one, the answer breaks off there.

The measurements, and the designs that lost, are in the journal: [planning](planning-exact-queries.md) and
[losses and large answers](exact-work-across-a-loss.md).
