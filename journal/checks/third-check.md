# A third check, under the analysts' load

A third checker, who read the brief, the contract and the documents but not the engine, first listed what they promise,
and only then read the suite. It had never run under the brief's load: a storm had 7 or 19 analysts, who hardly paused.
Nor had it touched a focus, another confidence, backups, `DROP TABLE`, a rolling restart or the embedded catalog.
[The outcome](the-check-at-3d0079f.md) has a file of its own.

## The design

- **Enough rows that a query is usable well before it is exact**: 24 million [meter readings](../../tests/faults/meters.py).
  With the storms' 1.2 million, nothing would have been cancelled or run on.
- **The truth is a sum over loads**, as in the first workload. Nearly every query has a snapshot of its own, and replaying
  4,000 of them into DuckDB, as the music workload does, would take longer than the run. So literals come from a short
  list, and the judge keeps running sums.
- **Cancelling among other queries** cannot be seen in processor time. The list of running queries is read twice a
  second instead. That is the engine's own word, so `cancels` stays.
- **A backup is judged by restoring it**, into a cluster of another shape, after a later backup into the same folder was
  killed. Its census must be that of one snapshot, no older than the last whole backup's start.
- **A table's name is not used again after a `DROP` that got no answer**, since that one may still take effect.

## What it found

No load was lost, and no exact answer, backup or drop was wrong.

| Seen at | Promise | Finding |
|---|---|---|
| 8e22be8 | 3 | While analysts kept a starved host full, queries that were running on to exact got no round for up to 59 s, and 36 missed their 60 s. Background work had no share of its own. 4669e0c reserves one. |
| 8e22be8, on separate machines | A line a second | 4 streams of 8,500 were silent for 1.5 s while their coordinators served others. All fell within the minute in which a machine was being replaced, three of them in a cluster that it was no part of. Lost packets are the likely cause. It was not proved, nor reproduced on loopback. |
| After 4669e0c | Disk space | A table dropped a minute before a coordinator restarted was still on the disks 131 s later, with 60 s of history. A new leader of upkeep watches a file for a minute before it removes it, which is right. The runbook now says so. |

## Where the suite was wrong

Each change to a rule was reviewed by someone else.

- **An outage may hide nothing.** The one host that was left had fetched a whole table earlier, and rightly answered from
  it. The first guess, that repair had filled that host, was wrong: the fault before had lasted a second. Now a query that
  is asked and rightly answered within an outage excuses its shape and snapshot, and an outage that holds up no interval
  fails the run (2d5d9dd; the reviewer had it tightened in 716cfbb).
- **Groups that tie for the last row shown** may differ after a resume, as may those of a new focus. Nothing promises
  otherwise. Every group that both updates show must still keep its bounds (716cfbb, 42569c6).
- **Dropped rows** are now sought for every table, but not until 90 s after the last restart (42569c6; the reviewer had it tightened in fc57329).
- **The recorder made the cluster look late.** It compressed under its lock, and at a load average of 200 its clients fell
  5 s behind their streams, as `elapsed_ms` showed. 185 cancels seemed slow. Another process compresses now.

Two rules were made stricter: every workload's columns are judged one by one, and a late cancel is excused only by a fault
on a coordinator that had a part in it.

122f675, the second checker's last edit, was reviewed. It is stricter than its parent for the median of whole numbers,
and the same for everything else. Against the rule before that, it differs only where the median's interval is narrower
than half a step. It was left as it is.

## The last two runs

The whole check passed at `4f06b18`: 183 faults, 6,105 loads and 28,631 queries, on one host and on separate machines. Three mends
to the SQL dialect followed, so it was run again at `3d0079f`, on fewer cores of a busier host and on other machines. Five runs then
missed a time limit. They were not repeated, since a check that is run until it passes shows nothing, and
[its account](the-check-at-3d0079f.md#what-failed) lists them. Whether the mends or the machines made the difference was not measured.

Next time: `blackouts` starts the coordinators before the catalog, and waits 5 s for each node that cannot yet serve, which spends
half of a query's 60 s before the cluster has a chance. And 4669e0c does not keep runs to exact in time under lasting overload. With
three workers on one core for 100 s, 20 queries missed their 60 s at 8e22be8, and 12 at 4f06b18.

## False leads

The `ruler` question covered 91.7% to 93.2% in four storms. But its analyst draws the same seeds in each. With 12,000 fresh
seeds on the same rows at 4f06b18, each column's first interval covered 96.8% to 97.4%, and its last 95.9% to 96.9%.

The average of a focused small group was the lowest cell of several runs, at 92% to 94% of under a hundred. Over 4,000 calm runs
at 4f06b18, its stopping interval covered 96.5%. Both were scripts of a few lines around the suite's client, and were not kept.

## Were the last mends to blame?

Asked in turn on one host, three times each, `4f06b18` and `3d0079f` planned the headline in 3.8 to 5.2 ms and 3.8 to 5.0 ms, and ran it for
about the same processor time. So the dialect's mends do not explain the missed limits. The host was overloaded by our own doing: a cold build and
four other checks ran beside this one. The late first lines are a fault of the design, since a query's first line waits for its plan.

## A failure of `brief`

After `37fa00a`, `make test` passed once, and then failed once in `brief`: `no_narrowing_on_missing_data`, five times. The test was
neither changed nor run again until [a fourth checker](fourth-check.md) had read the record.
