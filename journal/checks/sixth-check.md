# A sixth check

Like the others, this checker read the brief, the contract, the documents and the suite, and not the engine.

## Lies that needed luck

`bounds_for_80_percent_are_passed_off_as_99` went uncaught on one record. The lie was real, and the judge was right: only some 20 queries of a short `rush` name
a confidence. The judge convicts at a risk of 1e-5, which is a weight of evidence of 11.5, and three records gave 12.5, 15.6 and 21.0. Nothing sharper can be had
from so few runs without more false alarms. Now 30 copies of one query cover exactly 80%, which weighs 12.9 on any record. The same bounds must pass
when they state 80%, so the test also shows that the judge reads the confidence, which the old one did not.

Every other lie was then read for the same flaw.

| Lie | What it left to luck | Now |
|---|---|---|
| The three that stop too soon | That the bounds had a width to scale | One cell is 1% too wide, where all were scaled 10 or 100 times. |
| Bounds that lean under one fault, or in a focus | Four runs are needed, and two cores gave five in the fault. | They are made up to eight. More cores gave 10 to 17. |
| A backup lacks a load | The last load may have come too late to be due, and be one row that the headline filters out. | The smallest load that is due. |
| A fraction is inflated | Near a half, the lie is within the noise. | It goes in the smallest fraction. |
| A fraction is clamped; a group vanishes; a resumed query starts over | That a given line had rows, or a fraction above zero. On a slow machine it has not. | They look for such lines. |
| A focus is not shown, or does not decide the error | That the stop came after 1%, and had an error | Likewise. |
| One host has a load; lost sums; a cancel answered 404 | No fault near the load; something left unread; a cancel that was answered | Likewise. |

All were tried on six records, made on 2 to 8 busy cores. They were tried again with the queries shuffled, so that each lie lands elsewhere,
and the coverage lies with half of the queries dropped.

## Two more rules

The brief forbids cached answers, and the contract limits an estimate's rows. Neither was judged. `estimates_are_fresh` and `estimates_keep_to_max_rows` now do.

A reviewer then staggered the planted misses, so that hits cannot hide them, and added a lie for a backup's join (`aaeb610`).

## The run at f6af7db

[Three runs failed](the-check-at-f6af7db.md#what-failed), each on one event. None was run again.

### The faults on separate machines

The earlier schedule had not been kept, so this one was written from the last report, before the run. Seconds are from when the analysts of `rush` on 7 began.
A fault lasts 16 s unless it says otherwise, and a power loss of every coordinator 2 s. Machines 0 to 2 of seven have a coordinator and a catalog member.

| Run | Faults |
|---|---|
| `rush` on 7 | Machine 6 runs for 5 ms in 50, throughout. At 26 and 71, machines 4 and 1 lose power. At 111, 2 is paused. At 141, 0 is cut off, but not from the clients. At 181 and 216, 3 and 1 are cut off from all. At 251, 2 is destroyed, and its replacement starts at 322. At 380, the disk of 3 gets 50 operations and 5 MiB a second, for 30 s. At 420, what 5 sends is 50 to 70 ms late and 2% lost, for 20 s. At 460, all lose power. |
| `rush` on 3 | All lose power at 61, 241 and 475, and the coordinator's machine at 151 and 395. |
| `work` | All lose power at 51, 131 and 201. At 91, machines 2 and 5 are cut off together, but not from the clients. At 161, 1 is paused. |
| `cancel` | Through its own coordinator, through another, and by disconnecting. Then through its own with `--seconds 30 --once-silent`, as machines 5 and 6 are cut off from all for 8 s. |

### A worker woke after the cancel

Cores that each worker used, by seconds since the cancel.

| | 0 to 0.75 | 1 to 1.5 | 1.5 to 2.75 | 2.75 to 10 |
|---|---|---|---|---|
| Worker 2 | 1.6 | 0.02 | **0.21** | 0.01 |
| The two that were cut off | 2.0 | 0.02 | 0.02 at most | 0.01 |
| The other four | 1.2 to 1.8 | 0.04 at most | 0.02 at most | 0.01 |

So the tasks had stopped everywhere by 1 s, and then one worker spent a quarter of a second on something else. Its log shows only that it had found the two silent, 0.6 and 0.9 s after the cancel.
It may have been freeing what the queries held, or work that began late. Nothing shows that it was not the queries' work, so it counts.

### A stream stalled after a restart

In `work`, every machine was started again at 131.9 s. A query of percentiles had four rounds, the last at 135.8 s, and then no line until its client left at 137.3 s.
Four other streams of that coordinator had gaps of 0.9 to 1.0 s that ended just then, by its own clock, and it logged the client's going 0.36 s late. The other two coordinators' streams flowed.
So the delay was in that coordinator or its machine, and not in the client. Of the run's 14 gaps of over 1 s, 13 came 2 to 6 s after a restart or the end of a fault.

### A stream stalled after its client had

In `rush`, a client sent a new focus to the machine that had just been destroyed, and read nothing while it waited 3 s for a reply. It then got 39 lines at once, some 78 KB, which took it to 1.35 s
of the query. Then nothing came for 1.5 s. The coordinator's log shows that the query had gone on, to 28 million rows, and its other streams had no gap over 0.7 s.
So the lines were held up between the query and the client. A full TCP window that reopened late would explain it, and so would a lost packet or a stalled writer.
On loopback, six streams that were left unread for 3 s, with buffers from 32 KB up, showed no gap.

### The ruler again

Its last interval covered 89.6% of 96 runs in `outages`, which is two misses short of failing. Its analyst draws the same seeds in every storm, so the storms are not separate evidence.
With 2,000 fresh seeds on the opening rows, its nine cells covered 95.9% to 97.1% at `f6af7db`, and 95.9% to 96.8% at `1c99d14`.

## The run at faf36eb

Two mends followed, one for each stalled stream. Another checker then repeated the whole check once, with the same scenarios, seeds and schedule.
The destroyed machine's replacement started at 325 s. The clients' machines had 4 cores; their size at `f6af7db` was not kept.
[One run failed](the-runs-up-to-f38ca61.md#what-failed), and it was not run again. No stream stalled.

### The suite's client crashed

In `old_catalog`, the second rollback began at 102.80 s, and two analysts sent a query at 102.83 s. Both threads died of an `AttributeError`, for a connection that had no socket.
The client ignores a reset while it sends, since a refusal may come first. That also hid a reset while it connected. The judge reported the two crashes, and the two queries that never ended.
No other rule was broken, but `ruler` and `aligned` had no analyst for the last five faults.

### Workers woke after the cancel again

Cores that each worker used, by seconds since the cancel, with two cut off.

| | 0 to 1 | 1 to 1.5 | 1.5 to 2.5 | 2.5 to 7 |
|---|---|---|---|---|
| Workers 1 and 3 | 1.7 and 1.9 | 0.5 and 0.6 | **0.19 and 0.18** | 0.01 |
| The two that were cut off | 1.7 | 0.02 at most | 0.02 at most | 0.01 |
| The other three | 1.1 to 1.8 | 0.1 to 0.4 | 0.02 at most | 0.01 |

From 2 s to 3 s they used 0.083 and 0.073, under the limit of 0.1. It is the same fifth of a core for about a second as at `f6af7db`, and ended a little sooner.
The three bursts without a cut left at most 0.05 in all, both times. The cause is still not known.
