# Where the slowest queries wait while machines fail

**The problem.** At 400 million events the p99 to usable was 0.8 to 1.9 s calm and 3.2 to 4.2 s under faults,
against a target of 2 s. Even queries with a median of 0.1 s had a p99 of 1.8 s. The guess was that they sat out
the 1.2 s that it takes to give up on a silent worker. That was mostly wrong.

**How we looked.** `ballpark analysts` now names its five longest waits, and with
`BALLPARK_LOG=ballpark_cluster::scatter=debug` a coordinator logs every task of a query as it is sent and as it ends.
The tail queries that we read hardly waited for the crashed or paused worker. They waited for the *slow* one.

| What they waited for | How we knew | What changed |
|---|---|---|
| The slow worker owned a range of every shuffled join, and was relieved of it only after a head start. | Each of the five slowest in the first trace waited 0.3 to 1.9 s for it before another took over. | Owners are chosen among the workers that are not shunned. |
| Runs to exact held the threads. A job is never interrupted, and on a worker ten times slower one lasts over a second. | The trial below. | Background jobs have threads of their own, at a niceness of 10. |
| With two copies, one machine down and one slow, a fifteenth of the partitions can be read nowhere else. | In the traces that remain, the last task of nearly every stage is the slow worker's, and unhedged. | Nothing can, but less work or a third copy. Its partitions now go one to a task. |

Three more were found by reading:

- Two late workers in a round of three tasks counted as "most are late", which put off hedging by 10 s. The task
  then failed after 1.2 s. Two are now always stragglers, and a worker known to be slow or silent is not counted.
- Background tasks taught the roster who was slow, and used up the hedges. They have a roster of their own.
- A client sent one query in three to a paused coordinator, and sat out 1.5 s of silence. Ballpark's clients now
  give a coordinator 300 ms to answer `/healthz` first. That costs a round trip, and a client that is farther away
  than that loses 300 ms for each coordinator but the last.

## What it gave

One quiet host with 32 cores, 400 million events, 6 workers, two copies. 200 analysts for 64 s, about 415 queries, so
a p99 is the fifth longest wait. A worker crashed or paused for 4 s in every 16, and another ran one tick in ten. The
builds alternated, and each pair shared a seed; the victims were random.

```sh
ballpark analysts --questions 20 --time-out 30 --seconds 64 --faults DIR --fault-every 16 --seed 2    # and 4, 6
```

| p99, s | Mix | Headline | The four light queries |
|---|---|---|---|
| Before, b125a95 | 2.51, 2.45, 2.38 | 1.87, 1.87, 2.08 | 0.8 to 1.5 |
| After, 5ab241b | 2.07, 1.73, 1.95 | **2.07**, 1.11, 1.82 | 1.1 to 1.2; 0.4 to 0.7; 0.5 to 1.0 |
| 5ab241b with one lane for all jobs, urgent ones first (one run, seed 2) | 2.72 | 2.48 | 1.2 to 2.0 |

So the waiting was worth a fifth of the mix's p99, and the headline's was worse in one run of three. What remained
was work: `price_against_market` had a median of 1.0 to 1.3 s, and the slow worker had little more than it needed
for its own partitions. With the rebuilt shuffle, the faster scan and df86cc5's rule for hedges, the same three runs gave
**1.04, 1.07 and 1.03 s** (45b40ca, on another host of the kind).

With one of three coordinators paused throughout, 282 queries on 2 million events had a p99 of 0.49 s, against 0.30 s with none
paused (8146b08, a crowded host, one run each).

## Not built

Splitting one partition's pairs over a slow worker's threads. By arithmetic, a worker that runs one tick in ten has 0.8 of a core
in its eight threads, and two or three partitions of 32 ask for 0.6 to 0.9 of the analysts' ten cores. It is short of
time, not of tasks.
