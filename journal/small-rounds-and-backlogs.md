# Small rounds, and the backlog after an outage

## The problem

On machines of 2 cores under 200 analysts, [the fifth check](checks/fifth-check.md#the-run-at-1e9fc0c) saw two things. Resumed queries with `max_step` 0.01 stood
still for 15 to 25 s, and were not exact after 60. And most waits of over 5 s came just after every machine had lost power.

Both showed again on loopback: 40 million readings, 6 workers with a core each and one of them 10x slower, 3 coordinators on the same cores, and the check's
analysts, with one more who always takes small steps. Workers and coordinators were killed, and started again with their files out of the page cache.
The coordinators' debug logs gave each round's tasks and processor time.

| What we found | What changed |
|---|---|
| A token held only the pairs that *all* groups had read. What a focus had read beyond was found again a pair at a time, unseen: up to a hundred rounds of silence. | The token holds the whole [route](../crates/query/src/coordinator/route.rs), and a replay follows it in rounds of full size. |
| Such a query is some 230 rounds of 20 ms of work, and each waited in the workers' queues: from 30 ms to 3 s. | Up to 48 small rounds are named at once. A stage reads one more of them for each 25 ms that the last stage waited, and replies for each apart. |
| What was left of a starved query's turn was spent at the back of the queue, so each round waited out the whole backlog. So did an analyst who had been moved to another coordinator. | The token says when the query was asked, and it keeps that place. |
| From 4 to 8 s after a restart, runs to exact took 22 to 29% of the work, mostly in turns. Each of three coordinators gives a tenth. | A query gets no turn until it is 10 s old. |
| A burst of 30 queries took 0.3 to 0.7 s longer on a cold page cache, even from a fast disk. | Nothing: see [reading ahead](#reading-ahead-lost). |

Nothing is scrubbed or checksummed whole after a start, and a profile of the first seconds is much like any other.

## Options for the small rounds

| Option | |
|---|---|
| Several stages in flight | As many tasks as before, and each cuts its partitions again. Not built. |
| Always read many in a stage | An idle cluster would show its updates in bursts, and `max_step` is for watching them. Not built. |
| Aim afresh after each round, and drop what was read ahead in vain | Under a focus the aim changes every few rounds. Not built. |
| **Name the rounds first, and read as many as the wait is worth** | The load decides how rounds are grouped, and never which they are. So the updates are the same, and a test compares them. |

A route keeps its legs apart because the warning of heavy tails is pooled only over even rounds. A replay that went straight to the end would show other
bounds at the same fractions. The price is that a run to exact repeats its focus too.

## Numbers

Other work took from 1% to 39% of the six cores, and not alike in each pair of runs, so only large differences mean anything. "Before" is `4b333c5`.
The runs lasted 36 or 40 s, with one outage of 4 s (2 s in the first pair). Times are in seconds. `4ee6504` also has [intervals that need fewer rows](winning-the-rows-back.md), so its gain is not all from here.

| Think time | Build | Small steps to exact | Usable, asked in the outage: p50 | Asked just after it: p50, p90, longest | Runs to exact: p50, longest |
|---|---|---|---|---|---|
| 20 | Before | 9%, 4% and 23% read after 45 to 52 | 3.8 | 3.5, 4.0, 6.9 | 12, 29 |
| 20 | Turns from 15 s, reading ahead | 8, 16, 35, 38 | 4.3 | 3.1, 4.0, 4.3 | 20, 25 |
| 25 | Before | 23, 24, 27 | 4.0 | 0.4, 2.9, 3.6 | 3.1, 10 |
| 25 | Turns from 15 s, reading ahead | 6 to 20 | 5.1 | 0.7, 2.4, 4.9 | 3.2, 14 |
| 22 | Before | 53% to 77% read after 48 | 6.4 | 3.3, 4.9, 7.2 | 9, 19 |
| 22 | Turns from 15 s, reading ahead | 34; 65% and 76% read after 48 | 6.6 | 3.2, 5.2, 7.9 | 19, 31 |
| 22 | Before | 8 to 24 | 4.5 | 1.4, 3.8, 5.0 | 1.4, 13 |
| 22 | **`4ee6504`** | 6 to 15 | 4.2 | 0.7, 2.7, 3.5 | 2.8, 10 |
| 18 | Before | Under 10% read after 26 to 52 | 8.2 | 2.7, 6.0, 8.9 | 14, 36 |
| 18 | **`4ee6504`** | 12 to 24 | 4.6 | 3.4, 5.8, 7.0 | 11, 20 |

The small steps are clearly mended. **The wait after an outage is hardly shorter**, and what it gained is within the noise. Holding turns back for 15 s
doubled the median time to exact on a starved host, so it became 10.

## Reading ahead lost

In `85c801f` a worker that starts reads its copies into the page cache. Seconds until 30 queries were all usable, three times each:

| Asked | Without | With |
|---|---|---|
| 1.5 s after the start | 1.70, 1.82, 1.84 | 1.17, 1.33, 1.66 |
| At once | 1.72, 1.86, 2.02 | 2.11, 2.35, 2.47 |

After an outage they are asked at once, so `4ee6504` removed it. A slow disk was not tried.

## What is left

- **The wait after an outage is mostly the outage's own backlog**, and only less work shortens it.
- A shuffled join's small rounds are still read one to a stage.
- A coordinator that starts waits for the slowest worker's mirror, which took up to 1 s here. That guards against [an old catalog](mirroring-the-catalog.md).
- It has also forgotten who is slow, and spends its ration of hedges in the first second on finding out.
- In a backlog a first round waited 1.45 s where its average task waited 0.85, since each coordinator sees only its own part of the queues.
