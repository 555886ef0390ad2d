# A thousand workers, with writes

## The question

[A thousand workers over 205 GB](the-three-sizes.md#a-thousand-workers-over-200-gb) collapsed twice under a small load and a correction every 5 s. Those causes have been mended since, and 400 workers [bear the same feed](../where-the-time-goes.md).
**Do 1,000 workers of `1d9c1f0f` bear it, with a p99 under 5 s, a bounded exact backlog, and no work 2 s after a cancel?**

They need over a terabyte of memory, so one host cannot say. It takes 100 machines of 4 cores, as before.

## The answer

**They bore it, with a p99 of 3.05 s and a bounded backlog. The cancel missed, and four of the seven first askings failed.** It is one run, of 20 minutes and 143 core-hours.

| 9 billion events, in three copies | `58ac2431` | The same, without writes | `1d9c1f0f` |
|---|---|---|---|
| Queries, and errors | 347, 251 | 3,267, 1 | **3,217, 0** |
| p50 and p99 to usable | Infinite | 0.25 s, 1.47 s | 0.54 s, **3.05 s** |
| The headline's p99 | Infinite | 0.72 s | 2.54 s |
| The exact backlog | | It grew to 17. | At most 6, and none at the end |
| `price_against_market` to exact, beside the analysts | | Up to over 600 s | 5 to 13 s |
| Exact answers that equal the cluster's own afterwards | Not judged | All 365 | All 361 |
| Five queries that equal the generator's, over the last four months | Not judged | All | All |
| The least coverage of any query | Not judged | 95.3% | 95.8% |
| Small loads, each counted once; the longest | | | 99; 10 s |
| Corrections, after which no row differed from the model; the longest | | | 100; 4.1 s |
| Over 0.1 cores, 2 s after a cancel | Two coordinators | One coordinator | **All three coordinators, and two workers** |

Loading took 146 s and 19,500 core-s. Laying out took about 170 s and 36,700, so **at this size it costs more than loading**. It had once taken 13 minutes and 100,000.
Under the analysts the workers' machines were 62% idle, and 162 spares were chosen. The half-minutes' p99s were 2.0 to 3.8 s, and the slowest query took 4.8 s. Thirty of the slowest 32 are the two joins on other keys, and they are spread over the whole run.

## What failed

- **The cancel.** Fifty-five runs to exact were left at once, and the workers fell from 260 cores to 8. Two of them still used 0.12 and 0.13, and the others at most 0.04.
  The coordinators used 0.18, 0.20 and 0.29. They had used 0.1 to 0.2 with no query just before, so most of that is not the cancelled work. We did not find what it is.
- **The first askings.** Four of the seven ended with `cut_off`, after 19 to 26 s, though no fault had begun. As few as 659 workers seemed up, while they dealt columns and sought keys.
  The trial does not resume those queries. Laying out went on, and afterwards all seven ran to exact within 33 s.
- **Healthy workers still seem down.** Four of the readings that were taken every 5 s under the analysts had only 691 to 913 workers up, and no query failed for it.
  The coordinators' machines lost 22% of their time to their hosts, which may be why.

## The setting

Each machine had ten workers of one thread, and there were 512 partitions. Three more machines, of 8 cores, had the coordinators and the catalog. The machines are virtual, their speeds differ, and their network runs through tunnels that use their own cores.
Two hundred analysts asked for 490 s. The five machines with the most data ran one tick in ten. Once a minute a machine was harmed for 15 s: two pauses, two cuts of the network and four cuts of power. One cut of each kind hit a coordinator.
A cut of power dropped unsynced writes only there; for workers it was a crash.

It followed [the run of 40 billion](../where-the-time-goes.md), and so differs from the earlier runs of 1,000 workers:

- The analysts had three sets of literals, and not five.
- The large tables were declared dealt, and each kind of query had run to exact once.
- The corrections changed values. They began 46 s after the analysts, since the corrector first looks for its rows.

The rehearsal on one host, `many_workers`, [had passed on `0e8b08cc`](../where-the-time-goes.md#the-rehearsal-on-one-host), and was not repeated for this run.
