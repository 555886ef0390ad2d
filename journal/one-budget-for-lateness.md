# One budget for lateness

**The problem.** On 128 workers, and on 1,000, an overload outlived the load that began it. Nodes found each other silent hundreds of times a second, and coordinators sent their clients away as cut off, with no node down.

**How we looked.** It takes no more than 48 workers on five cores, and a few small loads into a table whose partner lies in side files. The clients' records and the logs show five loops:

| What lateness added | Now |
|---|---|
| Hedges of seeks and fetches had no ration, and each link redialled by itself. | One budget on each node pays for hedges, retries and dials. |
| A node that was 0.7 s late counted as silent, so its tasks failed and were done again. | In an overload it has 2.3 s. |
| A query whose holders all seemed silent got `cut_off`, and began again on a coordinator that saw the same. | None is sent away in an overload. |
| **A stage that seemed to wait out an outage gave up its place, and never took one again.** So the limit of 16 stages was gone just when it was needed. | In an overload there is room for two. Any other that loses its tasks queues again. |
| Each round of over 0.4 s pinged every holder, and pings that took as long were never shared. | One ping is out on a link at a time. |

## Telling an overload from a cut

| Option | |
|---|---|
| Over a tenth of the peers are silent | A lost zone is a third of them, and must be noticed at once. |
| The peer's kernel still acknowledges packets | So does a paused machine's. |
| **Over a tenth of the peers, and eight at least, have just answered late** | Chosen. A cut gives no answers, and its end gives them only once, after longer. |

With fewer than eight peers it never fires, so a small cluster is judged as before. A cut that comes during an overload is noticed up to 2 s later than otherwise.
Hedges go on in an overload, from half of the budget. A false alarm would otherwise leave a slow machine unhedged.

Retries and redials are free outside an overload. If they were not, the first of them after an outage would use up the budget, and the rest would come back at four a second.

## What it gave

Lightly optimised builds, before and after, ran side by side on five cores each, once. Neither had the cheaper small loads or the relayed seeks.
There were 48 workers and three coordinators. Queries came at 2 a second for 10 s, then at 8 for 25 s with a small load every 5 s, and then at 1 for 80 s.

| | Before | After |
|---|---|---|
| Queries sent away as cut off | 1,059 | 0 |
| Attempts at a load that were refused as cut off | 20 | 0 |
| Nodes found silent: by coordinators, by workers | 4,547; 13,058 | 372; 5,222 |
| **Answered, of the 259 queries from the first load on** | **0** | **7** |

**So the budget alone ends no collapse.** The added work is gone, but the cause had not ended: we infer that the small loads never got their side files, so that every round sought their keys from every worker at every other.
The changes were not measured apart.

**A wrong guess** was that the budget and a longer patience would do. A first build had only those and the shared pings, and kept its places. With 64 workers on three crowded cores and no side files, it answered none of 220 queries. The smaller room came after that.

## After a cut

Queries to a coordinator whose cut of 15 s had healed 4 to 6 s earlier [had waited 7 s](checks/the-three-sizes.md). That puts their answers 25 to 28 s after the cut began, and TCP retransmits at 12.6 s and then at 25.4.
Pulses do not replace a stuck connection if they have one of their own, or if none was due during the cut. Both ends now have the kernel close a connection whose packets go unacknowledged for 5 s.

With 36 workers, a coordinator was cut off three times. A second or two after each cut, 20, 67 and 64 connections were still in that backoff before, and none after.
**The wait itself was not reproduced,** since that cluster was overloaded, so this is only the likely cause.

## Connections

A link stayed open for five minutes, so one exchange among all workers left a connection between every two. A node with over 32 now closes those that are idle for 30 s. A handshake costs 1.5 ms, so a shorter time would be paid for by every shuffled join.

## A spare for the last fast holder

With two copies, a [stand-in](stand-ins.md) could be fetched only from the slow holder, once the fast one had failed. It is now fetched beforehand, from the fast one.
It is asked only while that one ails, since one more holder changes which worker reads many other partitions of a merge tree. Its effect on the p99 has not been measured.

## The scenarios

On seed 130363, with lightly optimised builds. The host's load average was 200 to 440, and the clusters' cores had only the suite's clients beside them, but in the first run, which shared them with a compiler.

| Scenario | Build | Capacity | Answers a second, in each 10 s | p99 before, and after | |
|---|---|---|---|---|---|
| `overload` | Before | 27.3 | 20.3, 21.2, **9.7, 8.6, 8.3, 11.4** | 1.78, 0.22 s | **failed** |
| `overload` | After | 23.0 | 20.6, 23.9, 27.3, 26.6, 27.5, 25.1 | 0.27, 0.32 s | passed |
| `overload_fixed` | After | 5.4 | 4.9, 4.4, 5.1, 5.1, 5.7, 4.8 | 1.17, **3.37 s** | **failed** |

These have four workers, so little of the above acts in them, and the pass is no gain of this work. The p99 of 16 s that `overload` once had on this seed did not come again, and is not explained.

`overload_fixed` is [the slow cluster](the-p99-after-an-overload.md). Its two slow queries came at the end of 16 arrivals in 2.2 s, while some 55 queries of the overload were still in the background.
Those read 23% of the rows in those seconds, where their niceness would give them 10%, and one seems to have taken a turn. To put turns off until a saturation has lasted 7 s would save about 0.4 s of the 1 s that is needed, so it was not built.

**`many_workers_restart` failed** in its one run, on ten cores, with the relayed seeks but without the cheaper small loads. The workers were back 9 s after the kill. From 25 s later it answered
seven queries a second, which is about what was asked, so its queue did not drain: the p99 was 41 s where it should have been calm. All 567 queries were answered, none wrongly, and none was sent away.
It had 12,432 connections, twice its limit, and one first line was late. `rush` at its full length has not been run on this work.

**Both scenarios fail with the cheaper small loads too.** Each ran once, on a release build and twelve cores, with seed 1. No answer was wrong, and no query was sent away.

| | Queries | p50 and p99 where it should be calm | Refusals | Connections, of 6,144 allowed | The slowest load and correction |
|---|---|---|---|---|---|
| `many_workers` | 508 | 30 s; infinite | 308 | 14,356 | 13 s |
| `many_workers_restart` | 567 | 1.2 s; 8.9 s | 0 | 19,842 | 9 s |

In `many_workers` no query took over 2 s until **the second in which the advisor created two layouts of the orders**: a projection, and a dealt order. A load and a correction had taken 0.1 s until then.
For 40 s it then answered under one query a second, and it drained in 30 s once the feed and the arrivals had stopped. Workers found only 393 nodes silent, and no node took it for an overload, so it is no collapse of the links.
The projection was spooled in 9,344 shares, which is an exchange among all workers. Which of the two layouts costs so much is not known. In the other scenario they were created 2 s before the restart.
Try next the same run with each of them made beforehand.

**Late cancels.** `embedded` ran on three cores at a load average of up to 690, and was stopped. 109 of its 731 cancels seemed to take over 2 s. For all of them, the `elapsed_ms` of the last line has the query end within 0.6 s of the cancel.
The suite's client was kept off the processors, and read lines that had long been waiting. The judge dates a line by when it was read.

## What stands in the way

- A lease lasts 1.2 s, for the sake of cancels. So a worker whose pulses are later than that still loses its work.
- The state flickers: each worker entered it about six times in 105 s. To hold it longer has not been tried.
- In the gaps, queues still make healthy workers seem slow. That run of 128 workers had no slow machine, and chose 32 spares and 26 stand-ins. They should probably wait until the stages have their full room again.
- On 1,000 workers a coordinator used 0.2 to 0.4 cores after a cancel. An idle one is estimated at 0.18 there, for announcements and inventories, where 0.1 is allowed. Nothing was changed for that.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### When many nodes are late

Asking another node, asking again and dialling again each cure the lateness of one node, and add to that of many. So each node pays for them from one budget:
64 at once, and then one for every twenty replies and four a second. Work that has failed, or whose node is silent, always goes to another holder at once.

A node that is cut off stays silent, and one that is overloaded answers late. While eight or more of a node's peers, and over a tenth of them, have answered late in the last 2 s,
it logs `many nodes answer late`, and:

| | As a rule | Meanwhile |
|---|---|---|
| A node counts as silent after | 0.7 s | 2.3 s |
| Hedges | From the budget, or from half of it if the task is in the background or under 0.25 s late | From half of it |
| Asking the same node again, or dialling it again | Free | From the budget |
| Rounds that a coordinator has out | 16 | 2, and one more for each second after it. Any other that loses its tasks queues again, and keeps what it has read. |
| Stand-ins, `cut_off` | As below | None |

A node keeps up to 32 idle links for five minutes, and closes any others after 30 s. On Linux, a connection whose packets go unacknowledged for 5 s is closed, so none stays stuck after a cut.

### What a client should do

| It gets | It should | The command line and the Python client |
|---|---|---|
| 1.5 s of silence, a broken stream, or a transient error | Resume on another coordinator. Once it has tried all, pause, and wait longer for each. | Pause for 0.2 s, doubling up to 2 s, and lengthened at random by as much again. Only progress resets that. They give up after a minute with no word. |
| 429 | Try the others, then wait for `Retry-After`, and give up soon. | Go round the coordinators three times. |
