# N20: on small workers a lone query waits for memory

**Found by.** A model of changes to joined tables, [on workers of 300 MiB](partners-that-no-budget-counted.md).

**How it shows.** Of 20 joins to a partner of 1.5 million texts, seven took 2.4 to 5.2 s, and the rest about a second or less.

**Cause.** The slowest was traced. Its rounds lacked memory, and then four exact attempts did, each after 0.3 s: one as `node_is_full` and three as `likely_greedy`. The pauses between them took 3.2 s of its 5.2.
The fifth went through. So the time goes to `exact/query`'s retries of a join that only just fits, and not to what earlier queries have kept.

**Test.** None. tests/defects/test_lone_queries.py has the data, and bounds only the refusals as `node_is_full`.

**Open.**
