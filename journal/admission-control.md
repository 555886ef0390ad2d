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

**The limit.** The first 256 are served, not shed. Below some 6 queries a second they take longer to arrive and drain than the 75 s that the scenario allows.
