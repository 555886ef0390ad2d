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
| **Length says when it is overload, and delay says how much to keep** | More than 256 over all coordinators for 2 s cannot be the analysts. From then on each keeps a few seconds of what it has been serving. |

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

## Turns, and stepping aside

Two changes followed, and the runs below have both. Their effects were not measured apart. A starved run to exact takes a turn only while the cluster is
saturated, since a turn otherwise holds up analysts for nothing. And while a coordinator sheds, a query that has waited 30 s to begin goes into the background.

## Ten runs, and projections

Just after projections came, on virtual machines of 8 cores, one for each run. With `--layout fixed`:

| Seed | Capacity | Answers a second, in each 10 s | p99 before, and after | Processor time stolen by the host | |
|---|---|---|---|---|---|
| 1 | 8.7 | 9.7, 8.6, 8.9, 9.6, 10.0, 10.0 | 0.65, 0.50 s | 0.5% | passed |
| 2 | 11.0 | 8.0, 9.6, 11.4, 10.8, 11.2, 9.2 | 0.95, 0.97 s | 5% | passed |
| 3 | 8.6 | 7.8, 7.7, 8.7, 7.5, 7.9, 7.6 | 1.12, 0.80 s | 0.4% | passed |
| 4 | 9.8 | 11.4, 12.2, 13.6, 13.2, 8.6, 9.9 | 0.44, 0.55 s | 0.2% | passed |
| 5 | 8.2 | **5.3**, 7.4, 8.4, 6.0, 7.7, 8.8 | 0.84, 1.01 s | 10% | **failed** |

The first 10 s are the hardest: they start from a half-idle cluster, and end with six to nine queries partly read, which is most of a second's work.
Seed 5 also ran on the machine that lost most to its host, though that figure is of its whole life and not of those seconds. **Nothing was mended for it.**

With `--layout auto`, the capacity is measured before any projection is built, and then triples. So seeds 1, 2, 4 and 5 refused nobody, and passed without being overloaded.
`overload_fixed` was added for that reason. Seed 3 failed, because [its projections were dropped](a-steady-layout.md) 37 s into the overload.
The queue then passed 256 with only 9 s to go, and was refusing queries until 25 s after.

The five seeds were run once more at `b81041c`, on the same kind of machine. Seeds 1 to 4 passed. **Seed 5 failed again**, with 8.5 answers a second in one 10 s where the capacity was 12.2, which is 69.7%.
So it is probably that seed's queries, and not the machine. Nothing has been mended for it. `rush` passed, with a p99 of 2.05 s, and so did `overload` with seed 3.

## Limits

**If every query runs on to exact, few end at first.** Queries that are not yet usable go first, and leave the rest only their reserve until there are 256 of them. With a capacity of 4.3 exact answers a second,
there were 0.3, 1.3, 1.2, 1.8, 4.5 and 5.2. Serving all by age would mend that, and put analysts behind any batch job.

The first 256 are served, not shed. At 9 queries a second they take half a minute, so an overload that ends just after they have come is not over 15 s later.
