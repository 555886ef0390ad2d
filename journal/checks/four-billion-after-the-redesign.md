# Four billion after the redesign

## The question

With 4 billion events on 40 machines of 2 cores, 200 analysts under the brief's faults waited [11 to 29 s at the p99](a-tenth-of-forty-billion.md).
Since then joins are read as columns, large partners lie in side files, a round visits each worker once, and a correction writes a mask.

**Is the p99 under 5 s at this size, and if not, what grows?** The aim is 2 s.

One host cannot say. It has neither 80 cores nor room for two copies of 90 GB, its nodes share a page cache and have no network between them, and its power cannot be cut.
Forty machines are the fewest that compare with the earlier runs.

The plan was one run of over 3,000 queries, with a small load and a correction every 5 s, to be judged and to end with a cancel.

## The answer

**Not on the first build,** which was saturated with faults or without. **On a second, with a bound on stand-ins, the p99 was 2.6 s.** But that run had half of the 3,000 queries that the target asks for, and it misses the aim.
Times are seconds, and a wait of 60 s is an error.

| Run | Build | Faults and writes | Seconds | Queries | A second | Errors | p50 | p99 | Headline's p99 | Exact backlog | Stand-ins chosen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Rehearsal 4 | `1b317dae` | yes | 620 | 2,730 | 4.3 | 43 | 13.0 | infinite | infinite | 159, growing | 3,087 |
| Rehearsal 4, calm | `1b317dae` | no | 240 | 1,421 | 5.8 | 0 | 3.8 | 10.6 | 7.7 | at most 48 | 1,384 |
| Rehearsal 5 | `a7f2f318` | yes | 240 | 1,595 | 6.6 | 0 | 0.38 | **2.61** | 2.37 | at most 19 | 17 |

None reached 3,000 queries. They ran in that order on one loading of the data, and the workers were restarted with empty caches between them.
The machines are virtual, and their network runs through tunnels that use their own cores. Their hosts took up to 22% of their time, and about 6% as a rule.

Rehearsal 4 had ten faults of 15 s: four cuts of power, three pauses and three cuts of the network. One of each kind hit a coordinator. Two workers ran one tick in ten until the analysts had left.
Rehearsal 5 had the same slow workers and the first four of those faults. Each query had ten sets of literals in rehearsal 4, and three in the others.

## What held

| | |
|---|---|
| Exact answers | All 298 of rehearsal 4, 169 of the calm run and 167 of rehearsal 5 agree with the cluster's answers afterwards. That shows only agreement. Five of the seven queries can be computed from the generator, and were equal to it after each rehearsal. |
| Intervals | Each query's covered at least 95.8% under faults and 95.4% calm, for large and small groups apart. Nobody stopped too soon. The headline's small groups had a median of ±122% and ±209% in the two rehearsals. |
| Writes under faults | All rows of 123 small loads were counted once. After 122 corrections, no event differed from the model. They took 1 to 2 s, and at worst 21 s. Rehearsal 5's 50 loads and 44 corrections were right too, and took at worst 2.5 s. |
| The power of all 43 machines, cut within 2 s while corrections came back to back | 31 corrections and 31 loads each counted once, and the five answers were the generator's. The longest load took 5.3 s. The statement that was under way got no reply, and was sent again under its id. |
| Leaving 60 runs to exact at once | From 2 s later, 38 workers used under 0.1 cores. **Two used a whole core, so the step `quiet` failed there.** Both were writing side files then. After rehearsal 5, with 40 runs, one worker used 0.94, and we did not see on what. |

**The judge calls rehearsal 4 void**, for two wrong answers. Two runs to exact were cancelled by hand after the clock had stopped, because they held up the backlog, and it counts any end but an exact one as wrong.

## What grew in rehearsal 4

1. **The work asked is about all that there is.** By the costs below, 6.6 queries a second need about 18 cores to become usable, and their tenth needs about 29 to become exact.
   Saturated, the workers' processes got 44 to 54 of the 80 cores. In the calm run urgent threads had 13 cores, background threads 20 and network threads 8.
   A query that takes 0.1 s alone then had a median of 3.3 s, so the wait is a queue. We did not find which.
2. **Stand-ins.** A queue makes a healthy worker seem slow. Within 150 s every one of the 128 partitions had been given a stand-in, though only two workers were slow.
   Every healthy worker's cache grew to 3 or 4 GiB, on machines of 8 GiB. The calm run copied 50 GiB in 110 s. `b5a8c33c` bounds them.
3. **A shuffle that falls back.** Eleven askings of `price_against_market` began again on the exact-only path, as a query does that is refused memory or room. The log does not say which.
   None of them was seen to finish. The backlog fell by 0.2 queries a second while the last three ran, and by 1 a second once they had ended.
4. **Slow workers are taken for silent,** many times a minute by every node. An exact-only query then begins again: 78 of 95 attempts failed.
   A `SELECT` of 3,300 events by their shard key read the whole table and took 49 s. One coordinator hedged a quarter of its tasks.
5. **A cut of one worker made two coordinators give up over 200 queries,** as cut off. Their clients resumed them elsewhere.

Two things in the setting made rehearsal 4 harder. The model of the corrections read its rows in the first 106 s, by two such scans, and corrections began only then.
And the three workers whose power was cut had disks of 8 GiB. **The cache filled those to the last byte, past the reserve,** which may be what sent the shuffles back.

## Rehearsal 5

The workers used 42 cores on average, and 56 at most. No cache passed 0.8 GiB, no shuffle fell back, and no query was given up. The p99 of each 30 s was from 1.0 to 3.5 s.
It was worst in the first, soon after the restart, and in the last, when a coordinator lost its power.

**The gain is not shown to be the bound's alone.** The builds are 27 commits apart, and the literals differ. Coordinators found a node silent 92 times, against over 3,000 in rehearsal 4, which may be the work of `32416d3f`.

Corrections began after 92 s, since the model's `SELECT` of 3,300 events took 80. The coordinator that lost its power after 215 s was never started again, because the step `start` failed on an empty file. That is mended.

## What a query costs

Core-seconds of the workers' processes on `1b317dae`, for one query at a time, from its sending until 2 s after its end. Each includes about 0.6 that idle workers use in that time,
and any side files that it set off. The two figures are of two askings.

| | First asking, seconds | Warm, seconds | To usable | To exact | To exact in rehearsal 2 |
|---|---|---|---|---|---|
| `margin_per_lane` | 4.3 | 0.3 | 3.2, 4.7 | 77, 66 | 64 |
| `revenue_by_month` | 0.4 | 0.1 | 1.3, 1.2 | 4.6, 4.0 | 8 |
| `margin_share_by_region` | 1.5 | 0.2 to 0.3 | 2.1, 2.2 | 35, 46 | 56 |
| `one_lane_spot_or_contract` | 1.2 | 0.2 | 1.6, 1.8 | 36, 11 | 9 |
| `top_carriers` | 0.3 | 0.2 to 0.3 | 1.6, 1.7 | 5.2, 11 | 4 |
| `price_against_market` | 0.9 | 0.5 to 0.6 | 4.8, 7.3 | 64, 82 | 154 |
| `one_carriers_market` | 0.5 | 0.3 | 5.3, 5.5 | 7.5, 6.5 | 16 |

So a usable `price_against_market` costs a fifth of what it did. **The headline gained nothing:** it cost 1.6 to usable from a projection, and its run to exact moves 700 to 800 MB.
After the corrections, with full caches, it cost 7.0 to usable and 62 to exact.

A first asking cost 4.6 for `revenue_by_month` and 8.6 for `one_carriers_market`. The headline's set off the laying out, which hides its cost and that of the rest. No first asking ran to exact.

| | Seconds | Core-seconds | Bytes | A worker's memory, at most |
|---|---|---|---|---|
| Loading, in two copies | 195 | 6,500 | 90 GB a copy | 3.3 GiB |
| Laying out the 54% of the events that are read | 135 | 5,500, where projections took 25,000 | 18 GB a copy | 1.0 GiB |
| The calm run | | | | 2.3 GiB |
| Rehearsal 4 | | | | 4.2 GiB, and a coordinator's 1.5 |
| Rehearsal 5 | | | | 2.0 GiB |

## The profiles

Ten seconds of three workers' machines, 130 s into rehearsal 4:

| | Share of the machine |
|---|---|
| Threads that compute | 56% to 76%, of which the kernel has 10 to 14 points |
| Network threads | 11% to 18% |
| The tunnels | 6% to 7% |
| The kernel's search for idle pages | 3% |
| Idle | 0 to 18% |

The largest functions were `Program::run` with 5% to 8%, the pages' checksums with 4%, and `add_lanes`, `Dictionary::probe`, `Codes::at` and `Cursor::unpack` with 1.5% to 3% each.
While only runs to exact were left, `Program::run` had 14%. A coordinator's machine was 85% idle, and no function had 1%.

## What to try next

- Run the second build for 3,000 queries, before any larger run. It has little room to spare, and was not seen to recover from a long saturation.
- Find the queue in which urgent rounds wait while background threads have more cores than they do.
- Make the headline's run to exact cheaper. By the costs above it is two fifths of all the work.
- Let a many-to-many join that lacks room wait, and not take the exact-only path.
- Keep the cache out of the disk's reserve, and a worker that keeps falling silent out of exact-only attempts.
