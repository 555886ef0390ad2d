# Admission control

**The problem.** The scenario `overload` offers three times the capacity for 60 s, and kills a coordinator in the middle. At `8cd8b4f`, with a capacity of 13.5 a second, the answers in each 10 s
fell to 11.5, 10.7, 5.7, 6.3, 1.8 and 5.4 a second. Queries that were asked 15 s after the overload had a p99 of 141 s, where it had been 0.4.

The difficulty is that 200 analysts who ask at once make a queue of 14 s on that cluster, and must not be refused.

| Option | |
|---|---|
| A limit on the queue's length | It must be over 200 on each coordinator, and 600 take 45 s to drain. |
| A limit on the delay, as in CoDel | It refuses the analysts whenever their burst drains slowly. |
| Serve the newest first under overload | It never ends the backlog, and starves analysts on a cluster that is merely busy. |
| Drop queries that have waited too long | A query that has begun is promised its exact answer. And served oldest first, those at the deadline are the ones being worked on. |
| **Length says when it is overload, and delay says how much to keep** | More than 256 over all coordinators for 2 s cannot be the analysts. From then on each keeps 3 s of what it has been serving. |

The first version let each coordinator decide for itself. The one that was started again knew nothing, and queued all that the others refused: the p99 after the overload was 3.2 s against 0.44, and the
scenario failed. Coordinators now tell each other that they are refusing. Then, with a capacity of 12.7, there were 11.0, 10.6, 11.5, 17.7, 18.3 and 18.3 answers a second, and the p99 was 0.39 s before and 0.21 s after.
The machine was lent, and grew faster half way.

## Stages that are out

In one more run the second 10 s had only 63% of capacity, before any fault. Some 300 queries were waiting then, and each had a stage out. With at most 16 urgent stages on each coordinator, oldest first:

| Seed | Capacity | Answers a second, in each 10 s | p99 before, and after | |
|---|---|---|---|---|
| 1 | 10.1 | 10.5, 9.4, 9.5, 10.0, 11.0, 10.6 | 0.53, 0.43 s | passed |
| 2 | 18.5 | 16.6, 15.8, 16.6, 16.5, 15.0, **11.0** | 0.35, **1.25 s** | **failed** |
| 3 | 11.7 | 11.5, 9.5, 10.7, 12.1, 10.9, 13.4 | 0.47, 0.41 s | passed |
| 1, with a new sampling design | 7.4 | 7.3, 7.7, 7.3, 8.8, 9.7, 8.9 | 0.66, 0.45 s | passed |

In the run that failed, the machine seems to have lost a third of its speed at 50 s, as these machines do. From then to the end, even with nothing queued, the quickest first line took 4 or 5 ms and not 3,
and the quickest headline 0.14 to 0.32 s and not 0.11. That is not proof, and the run was not repeated.

## Limits

**If every query runs on to exact, few end at first.** Queries that are not yet usable go first, and leave the rest only their reserve until there are 256 of them. With a capacity of 4.3 exact answers a second,
there were 0.3, 1.3, 1.2, 1.8, 4.5 and 5.2. Serving all by age would mend that, and put analysts behind any batch job.

The first 256 are served, not shed. Below some 6 queries a second they take longer to arrive and drain than the 75 s that the scenario allows.
