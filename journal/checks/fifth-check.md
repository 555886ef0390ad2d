# A fifth check

Like the others, this checker read the brief, the contract, the documents and the suite, and not the engine.

## Two stricter rules

**A cancel that took effect may not be answered 404** (`cancel_is_not_denied`). The check before saw this, and had no rule for it.
A 404 alone proves nothing, since the query may have ended first: of 69 cancels in one run of `brief`, one got 404 and its query was exact.
So the rule accuses only a stream that ends as `cancelled`, after the cancel was sent and before any disconnection. No fault excuses it.
On a record from `721aa98`, of 200 cancels through another coordinator, it finds the 13 that had been counted by hand.

**An exact answer with no rows needs a replay too**, if it is to excuse narrowing in an outage. The excuse looked only at updates with rows, to pass over
the lines that claim nothing. But an empty exact answer claims a great deal, and is right where HAVING leaves no group. The planted lie passes without the change.
No real record is judged otherwise: the suite replays nothing of a query that ends on no rows, so such a query had no excuse before either.

## The run at 3868891

[Four runs failed](the-check-at-3868891.md#what-failed). No test was changed, and none was run again.

### A dropped table stayed on a disk

| Seconds into `embedded` | |
|---|---|
| 92.1 | A load of 400,000 rows is acknowledged, and then found on hosts 0, 2 and 3. |
| 92.3 to 92.8 | Worker 2 is killed, wiped and started again. |
| 92.6 to 92.8 | A query begins on the table. The table is dropped, and the query is resumed on its old snapshot. |
| 168 and 183 | Sweeps remove files from every worker. None removes any later. |
| 213 | The rows are still on host 2, and nowhere else. Three tables that were dropped later have gone from every disk. |

So the sweep was not late. The likely cause is that the empty worker fetched a segment to read it, into its cache, which the runbook says keeps dropped tables
for a day. That is inferred: the record names the host and not the file, and the disks went with the run. The rule searches the whole disk, and is right to.
Whoever drops a table wants it off the disks, whichever folder it is in.

### Seven machines fell behind

Seconds to a usable answer, by when the query was asked. One machine was slow throughout, and another destroyed from 321 to 388 s.

| Asked at | Median | Longest | Over 5 s |
|---|---|---|---|
| 240 to 270 s | 1.0 | 2.8 | 0 |
| 330 to 360 s | 2.0 | 5.7 | 4 |
| 360 to 390 s | 3.1 | 7.3 | 40 |
| 390 to 420 s | 1.6 | 7.0 | 7 |
| 420 to 450 s | 0.6 | 2.1 | 0 |

That looks like a queue which grows while five machines do the work of seven, and drains once the sixth is back. The headline was usable after a median of 18% of its rows.
The hypervisor took at most 4% of any machine's time, over the whole run. The seven queries that did not reach exact were of the kind that
[failed at `3d0079f`](the-check-at-3d0079f.md#what-failed), and each had had 196 to 256 lines. Only two were asked about the time of the destroyed machine.

### Two bursts of four

All 56 silences came before a first line, within 0.2 s of each other. [That failure](../the-first-line.md) had been thought mended. Why this burst was slower than the other three is not known.

Before another burst was cancelled, one worker used between 0.0 and 1.6 cores from second to second, where in the others it held some 1.7. It used 0.10 in the second that is measured.
The cause is not known. On one host the suite puts such a trial off before it cancels anything, and `afar.py` cannot.

### The new rule

It accused nothing. It cannot see the effect of a cancel whose client then disconnects, so we looked up the three such 404s in the coordinators' logs. Each cancel had
waited at a paused coordinator, and its query had reached exact meanwhile.

## The run at 1e9fc0c

The whole check was repeated, unchanged, after two changes to the engine: dropped tables are swept out of the caches, and scans use a little less CPU.
Nothing was aimed at the other failures. [Three runs failed](the-check-at-1e9fc0c.md#what-failed), on four rules, and none was run again.

### The dropped tables went

None of 180 was found on a disk. Three were dropped while a worker of `embedded` was being wiped and brought back, as the one that stayed had been.
But the record does not show whether any had reached a cache, so this run agrees with the mend and does not prove it.

### Seven machines missed again, at another moment

| Asked at | | Median | Longest | Over 5 s |
|---|---|---|---|---|
| 150 to 210 s | A coordinator is cut off at 181 s | 0.9 to 1.3 | 16.9 | 4 |
| 330 to 360 s | A machine is destroyed from 291 to 361 s | 2.2 | 5.2 | 3 |
| 450 to 480 s | All lose power at 466 s | 0.9 | 6.6 | 27 |
| Any other 30 s | | 1.3 at most | 4.5 | 0 |

The destroyed machine, which made most of the long waits before, made three. This time they were asked from 468 to 476 s, just after the restart. On three machines, likewise,
all 21 were asked within 5 s of one restart of the coordinator. The mix's p99 was 4.99 s, with 34 of 3,436 waits over 5 s: one more would have failed it.
The fall from 5.72 s cannot be put down to the cheaper scans, since the machines were other ones. The hypervisor took at most 4% of any machine's time.

### Two queries did not reach exact

Both were focused, with `max_step` 0.01, and both had been resumed. On seven machines, one stood at 2% for 15 s after it moved, while a machine was destroyed.
On three, the other had reached about 42% when its coordinator lost power, and was still there 25 s later. A resumed query repeats its fractions while it is replayed,
so that is the likely cause; it was not confirmed. Both were advancing, at 86%, when their clients gave up. The next slowest took 50 and 49 s, so there is little slack.

### First lines were late again

All 75 silences came before a first line, within 0.1 s of each other, and 12 s before the cut. It was the last burst of the four, where before it was the third.
The slowest first lines of the four took 1.25, 1.38, 0.39 and 2.81 s. No worker was idle this time, but nothing had been done about that.

### A flaw in the record

Two faults on separate machines were made about 0.5 s later than the judge was told: the destruction of the machine, and the restart after the last power loss under the music.
No broken rule turns on either.

## A planted lie that was true

`a_focused_query_stops_too_soon` failed once. It widens the bounds of the first focused stop a hundredfold, but that stop's groups had been read to their end, and their bounds were
1e-12 wide. So the update stayed true, and the judge was right to pass it. The lie now goes in the first stop whose focused groups were still sampled. A reviewer confirmed both on the record that failed.
