# Four billion events, a thousand workers, and forty billion

Three runs on separate machines were planned, each to be made once the one before had a p99 under 5 s. Times are seconds, and a wait of 60 s is an error.

| Run | Build | Events | Workers, cores | Copies | Queries | Errors | p50 | p99 | Headline's p99 | Under 5 s | Cancel |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Rehearsal 6 | `a7f2f318` | 4 billion | 40, 80 | 2 | 3,164 | 0 | 0.30 | 16.9 | 17.7 | **missed** | **failed** on 1 worker |
| Rehearsal 7 | `a7f2f318` | 4 billion | 40, 80 | 3 | 3,237 | 0 | 0.42 | **3.55** | 3.57 | met, but not the aim of 2 s | **failed** on 6 |
| Thousand 3 | `a7f2f318` | 9 billion | 1,000, 400 | 3 | 487 in 240 s | 412 | infinite | infinite | infinite | **missed**; stopped, and not judged | **failed** |
| Thousand 4 | `58ac2431` | 9 billion | 1,000, 400 | 3 | 347 in 180 s | 251 | infinite | infinite | infinite | **missed**; stopped, and not judged | passed on workers; **failed** on 2 coordinators |
| Thousand 5, **without writes** | `58ac2431` | 9 billion | 1,000, 400 | 3 | 3,267 | 1 | 0.25 | **1.47** | 0.72 | yes, but **its exact backlog grew** | passed on workers; **failed** on 1 coordinator |

A later build [bore the writes on 1,000 workers](a-thousand-workers-with-writes.md).

**Forty billion events were not run,** since 1,000 workers missed with writes. The runs cost 625 core-hours, nine tenths of it on 1,000 workers.

Each had 200 analysts, set to ask for 490 s with five sets of literals. All but the last had a small load and a correction every 5 s. The 5% of machines with the most data ran one tick in ten.
Once a minute a machine was harmed for 15 s: two pauses, two cuts of the network and four cuts of power. One cut of each kind hit a coordinator. Workers were drawn at random,
but for those whose power was cut at 4 billion. A cut of power dropped unsynced writes on coordinators, and on workers only in rehearsal 6; elsewhere it was a crash.
The machines are virtual, their speeds differ, and their network runs through tunnels that use their own cores.

## Four billion events on 40 machines

**The question.** [The last run](four-billion-after-the-redesign.md) had a p99 of 2.6 s, but over only 1,595 queries and four faults. Does it hold for over 3,000 queries and eight faults,
with power cuts during corrections? And what kept one worker busy after a cancel? One host has neither 80 cores nor room for the data, and its power cannot be cut.

**Not with two copies.** In 13 of the 16 half-minutes the p99 was from 1.0 to 2.8 s. The other three had a median of 5 to 9 s. They are just the three whose fault hit a worker that shares a partition with a slow one,
by the workers' lists of segments. That partition then has a fifth of a core, every query waits for it, and the other workers are half idle. Eleven of the 38 healthy workers were such neighbours.

A stand-in was chosen within a second, but it has to fetch the partition from the slow holder. Most stand-ins were chosen at other times, when no partition needed one.
Making one beforehand, from the fast holder, might cure this. It is not built.

**A second question,** once that had missed. Do three copies, which are the default, bear the same faults? `ballpark copies 3` took 38 s on the same cluster, and the seed and the faults' machines stayed.
Two other machines now had the most data, and were slowed. One of those was also the one that was cut off.

**They do.** The slowest queries took 6.4 to 7.2 s. The four that we traced were sent to a coordinator 4 to 6 s after its own cut had healed, and we did not find why they waited. Every other half-minute had a p99 of 1.3 to 3.4 s.

| | Rehearsal 6 | Rehearsal 7 |
|---|---|---|
| Exact answers that agree with the cluster's own afterwards | all 362 | all 365 |
| Queries equal to the generator's answers, over the last four months | 5 of 5 | 5 of 5 |
| The least coverage of any query's intervals, large and small groups apart | 95.9% | 95.7% |
| Small loads, each counted once; the longest | 100; 6.6 s | 100; 7.1 s |
| Corrections, after which no event differed from the model; the longest | 106; 4.2 s | 104; 6.4 s |
| Exact backlog, at most | 25 | 17 |
| All copies and their side files, to the workers' memory | 0.7 | 1.05 |

One copy is 90 GB, and its side files 18 GB. Loading two copies took 171 s and 6,400 core-seconds, and laying out 167 s and 5,300. To exact, the headline cost 68 to 79 core-seconds and `price_against_market` 150.

**The cancel.** Sixty runs to exact were left at once. From 2 s later one worker, and then six, still used 0.93 to 0.99 cores. Their profiles show a `compute` thread laying out a side file: `Dictionary::probe`, `stats::describe` and `Numbers::write`.
In rehearsal 6 the other 39 used 0.07 at most. In rehearsal 7 the other 34 used 0.13 to 0.21, which shows nothing, since we sent the next query too soon.

## A thousand workers over 200 GB

**The question.** Every earlier run of 1,000 workers missed, and all came before side files and before a round visited each worker once. Is the p99 under 5 s now, and does a cancel stop all work within 2 s?
Can 1,000 workers lay out at all, when each seeks from every other? A thousand workers need over a terabyte of memory, and these machines have 4 GiB a core. So it takes 100 machines of 4 cores, as before.

Each had ten workers of one thread and 2.3 GiB. There were 512 partitions, and one copy was 205 GB, so three were 0.37 of the memory. Loading took 146 s and 22,000 core-seconds.

**Laying out grows with the cluster.** The first headline took 43 s, and the slowest first askings of the others 70 s. Each of 18,432 segments seeks its keys at all 512 partitions. Network threads and tunnels used twice what computing did,
the machines were half idle, and a worker had 2,300 connections. It took 13 minutes of work and 100,000 core-seconds, some queries included. Two mistakes of ours added to that.
Asking the headline first left two columns for a second pass over every segment. And a wait missed the end of a step, so the cluster idled for four minutes more.

**Thousand 3 collapsed within 20 s, before its first fault.** Alone, each query was usable in 0.2 to 0.7 s. The analysts got 46 answers, and then one in 150 s, with the machines half idle.
We ended the faults and restored the slow machines after 185 s. It had not recovered 75 s later, and was stopped.

1. **Every worker turns to one owner.** The list of a partner's outliers has a single owner, and each UPDATE of the quotes makes a new list. Every worker then sends that owner a task that carries the quotes' whole layout, of 3,072 segments.
   The owner falls silent, and all go on to the next address. From the second of the first such UPDATE, healthy workers fell silent in the order of their addresses, one every 2 or 3 s.
   Two of them grew to 6 and 11 GB, and the kernel killed them. The mechanism is from reading the code; the order and the sizes are from the logs.
2. **A silent node is dialled again every 2 s, by everyone, with no backoff.** Nodes found each other silent 316,000 times in three minutes. One slow machine had 180,000 connections, and 14 slow workers reached their limit of 20,000 open files.
3. **Coordinators took themselves for cut off,** and gave up queries 503 times.

Our first guess was the merging nodes, because the two that were killed lay near a slow machine by name. But neighbours are dealt to different branches.

**The cancel** was that of some 130 waiting analysts, in the collapse. From 2 s later a machine's ten workers used 0.6 to 2.2 cores, and about 1.1 as a rule, where 1.0 is allowed. Before it, those cores were mostly the network threads'.

**A second question.** The list of outliers now reaches workers through relays, a node that accepts connections is dialled again less often, and a side file is made once for all copies.
Do 1,000 workers then bear the same analysts and faults? The collapse needs hundreds of workers that ask at once, which one host has no memory for.

The setting, the seed and the faults were the same, on new machines. `0034ec8c` loaded the data in 196 s and laid it out, and the nodes were then started again on `58ac2431`.
Seven first askings at once took up to 116 s, and up to 196 workers seemed down meanwhile. While queries sought their keys, laying out hardly advanced: 7% of the rows in four minutes.
Left alone it reached 48% in 140 s more, at 230 MB a second, where the earlier build had made 68 in its first minutes.

**Thousand 4 collapsed too, in another way.** No worker was killed on the 71 machines whose logs we fetched, and a slow machine had 14,000 connections, so both cures seem to have worked. But the machines were now saturated,
with over two cores in network threads and tunnels and under one computing. Nodes found each other silent over a million times, and coordinators gave up queries 291 times as cut off. The analysts got 96 answers in 180 s.

The cancel was tried just before that run, with 60 runs to exact. From 2 s later no worker used over 0.03 cores. Two coordinators used 0.27 and 0.39, where 0.1 is allowed. The profile of one shows only its network threads.

**A third question,** once that had missed too. Which part is not borne: the analysts alone, the writes, or the slow machines? Each is tried apart, on the same loading.

First one run of 210 s, with no faults and no judge, took on the writes by stages:

| Seconds | | Workers' cores | p50 of each 30 s | p99 of each 30 s |
|---|---|---|---|---|
| 0 to 30 | No writes, soon after the collapse | 170 to 195 | 0.60 | 4.4 |
| 30 to 90 | No writes | 60 to 105 | 0.23, 0.22 | 0.9, 1.1 |
| 90 to 150 | A small load every 5 s | 204 to 224 | 0.9, 1.6 | 9.9, 23.6 |
| 150 to 210 | Also the `SELECT`s of the corrections' model. No correction had ended. | 204 to 214 | 3.3, 5.5 | 32, 19 |

**It is the writes.** Then single statements were sent to the idle cluster. Each cost includes about 20 core-seconds that idle workers use meanwhile.

| To usable | Seconds | Core-seconds | Moved |
|---|---|---|---|
| The headline again, with no write between | 0.2 | 27 to 35 | 26 MiB |
| `revenue_by_month`, after a load of 2,000 events | 0.2, 0.7 | 34, 55 | 3 MiB |
| The headline after that | 0.3 | **227, 234** | 26 MiB |
| The headline, after an UPDATE of two quotes | 2.1 | **151** | **3,100 MiB** |

Both explanations are from reading the code, and neither cure has been tried.

- A small load is one segment that spans all partitions. Every worker that reads it wishes for its side files, and so seeks all its keys at every partition. That is up to 512 × 512 calls for a load.
  Only its holders should lay it out.
- Each new version of the quotes sends the whole list of their outliers to every reader again, which would be 6 MiB each. Only its changes should travel.

**Thousand 5** had the slow machines and all eight faults, and no writes. That is an easier test than was planned. Each half-minute's p99 was from 1.0 to 2.4 s, and the workers used about 100 cores.
All 365 exact answers agreed with the cluster's own, and five queries were equal to the generator's over the last four months. The least coverage was 95.3%.
The judge found that one headline had stopped too soon, and counts its wait as infinite. The error is a `price_against_market` that was not exact after 600 s.
From 2 s after a cancel of 58 runs, no worker used over 0.04 cores. One coordinator used 0.21, again in its network threads.

**Its exact backlog grew steadily, to 17,** and took five minutes to drain, so the run does not meet the main job's terms. The last five were all `price_against_market`, which had run for 240 to 370 s.
Alone it takes one to three minutes to become exact here, and 9 s on 40 workers with 4 billion events. While those five ran, only two workers used over 0.3 cores. We suspect the owners of heavy ranges, which have one thread and little memory.

## What to try next

- The two cures above, and then Thousand 4 again. A count of calls after one small load, on 50 workers of one host, would show the first.
- Find what the two busy workers of a `price_against_market` do.
- Let laying out advance while queries seek. A cold cluster of this size gets few side files while it is asked.
- Before 40 billion: its list of outliers would be over four times as long, with 1,024 partitions to seek in.
