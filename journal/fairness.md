# Fairness between users

**The problem.** Work was served oldest first, so one user with 40 looping queries took another's wait from 0.13 s to 2.5 s.

| Design | |
|---|---|
| Postdate a query by its user's backlog | It needs no change to any queue. But coordinators see different backlogs, so analysts who share one token would be served out of order, after every fault. Not built. |
| Take turns among users | With 200 analysts in a backlog, all would advance together and all end late. Not built. |
| Each user's work by age, and the user with the fewest waiting first | Chosen. With one user, or with one query each, it is exactly the old order. |

The choice is made wherever work queues: a worker's threads, a coordinator's merges and plans, and its rounds. One job in 16 goes
by age alone, so a heavy user is slowed and never stopped.

`tests/bench_fairness.py 20e6 --workers 3 --copies 1 --worker-flag=--threads=2`, on a machine whose load was about 80 on 32 cores:

| The headline, to 1% | Median | Ninth decile |
|---|---|---|
| Alone | 0.125 s | 0.161 s |
| Beside 40 loops of another user | 0.224 s | 0.290 s |
| The loops' own, which is what everyone used to wait | 1.945 s | 2.434 s |

That is 1.8x, where the aim was 2x. With sampling by size, at c51e35f, the same run gave medians of 0.271 s and 0.353 s, or 1.3x,
and 7.8 s for the loops. A task cannot be interrupted, so each round still waits for one of the heavy user's.
Background work has no owner, so time to exact is not protected.
