# Fuzzing SQL under a hard limit on memory

`tests/fuzz_sql.py` used to look at a node's memory only after each query, and set no limit. Each node now has a hard limit of 5 GiB on its data, and a peak of resident memory
over its `--memory` of 2 GiB is a finding. It ran twice, with two workers, on three cores of a busy machine:

| Build | Seconds | Seed | Refused | Exact | Failed | Cancelled | Findings |
|---|---|---|---|---|---|---|---|
| `7220d6e` | 480 | 2601 | 61,306 | 10,248 | 1,316 | 5 | 0 |
| With the fixes below, lightly optimised | 300 | 2602 | 32,712 | 5,495 | 665 | 2 | 0 |

It found nothing, though the first build could be aborted by one query. Its mutations make no long lists, and seldom nest an expression in itself. A search that did just that found
[the copies that rewrites make](../bugs/copies-that-the-optimizer-makes.md) and [nested casts](../bugs/nested-casts-were-planned-without-end.md).

The other half of `make fuzz`, damaged files and requests, was not run under a limit.
