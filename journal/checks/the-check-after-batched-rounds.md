# The check after a shuffle's batched rounds

Someone who wrote none of the code checked optimised builds of `0034ec8c` and `58ac2431`. Both lack the later fixes to ASOF JOIN, so this is not a check of the final engine.
**No answer was wrong, no change lost and no interval short. Five scenarios missed time limits, and six were not finished or not run.**
A full CI run and several builds shared the 32 cores.

`0034ec8c` could give wrong answers to concurrent joins, which `0d58673a` mended. Another test found that. Neither checker here did.

## The fault suite, seed 61717

| Build | Scenarios | First result |
|---|---|---|
| `0034ec8c` | `cut_off`, `workers_return`, `old_catalog` | No violation |
| | `zones` | **Failed:** 32 `a_line_each_second`, 9 `reaches_exact`, 5 `loads_go_through`, 3 `no_writer_starves`, 1 `cancel_ends_the_stream` |
| | `partners` | **Failed:** 21 `a_line_each_second`, 2 `cancel_ends_the_stream`, 1 `reaches_exact`, 1 `no_writer_starves` |
| | `workers` | **Failed:** 24 `a_line_each_second`, 2 `cancel_ends_the_stream` |
| | `growth` | **Failed:** 5 `a_line_each_second`, 1 `reaches_exact` |
| | `outgrown_catalog` | **Failed:** 7 `reaches_exact`, 1 `copied_again`, 1 `cancel_ends_the_stream` |
| | `rush`, `embedded` | Ended unjudged after nine minutes, when the host ran short of memory |
| `58ac2431` | The other 28, with all five of cancels | No violation |
| | `coordinators`, `catalog`, `overload`, `overload_fixed` | Not run, for want of time |

### Why the limits were missed

The first ten scenarios ran four at a time in one Unix session. With `sched_autogroup_enabled`, Linux shares the processors among sessions, so the four clusters together weighed as much as one build.

- At one look they had about five cores in all. The suite's own process stalled for over half a second 6 to 22 times in each run that failed.
- In `zones`, etcd's leader stepped down six times in under two minutes, with two of three members up.
- In `partners`, the late exact query lost six attempts to workers that were up, by silence or a lapsed lease.

The later scenarios each had a session of their own, and none failed, at load averages of 32 to 465. `zones` was played once more in that way, on `58ac2431`, and had no violation, in 181 s where it had taken 454.
The build changed too, so starving is the likely cause, and not a proven one. The other four were not played again.
Shuffled joins in small steps are still among the first to be late on a starved cluster: one had read 25% after 60 s, and another 6%.

## The other checks

| Check | Build | First result |
|---|---|---|
| The independent checker, seed 72931, with [its two adaptations](the-check-after-zones-and-dealing.md#what-was-changed-in-the-independent-checker) | `0034ec8c` | No violation in 62 faults, 440 changes, 1,782 queries and 22 cancels. All 28 planted lies were caught. |
| The independent tests of defects, interrupted for memory after 202 of 389 | `0034ec8c` | 197 passed. L23, J01 (twice) and J08 fail by design. **H29 missed its 15 s**, at a load average of over 250. |
| The last 227 of them, with H29 | `58ac2431` | All passed. |
| Random conditions on lists of shard keys: 14 types, NULLs, `NOT IN`, two columns, joins, two `grow`s and a `DROP COLUMN` | `0034ec8c` | 1,111 queries and 50 corrections agreed with DuckDB. |
| Shuffled inner, left, semi and anti joins in steps of 1 to 10%, with hot keys and masks | `0034ec8c` | 152 of 152 agreed, 34 of them with a worker killed on the way. 537 of 540 intervals held. |

Waiting for room, and more than 32 owners, were only read. So was the mirror in a second zone: the suite's clusters have three.

## What is newly promised

| Promise | Checked by |
|---|---|
| With two zones, a change is mirrored in both, unless no worker of one can keep it. | `test_quorums.py` |
| A worker's return sends no client away. | `workers_return` |
| Laying out pauses within a second of a cancel. | `test_laying_out.py`, which allows it two |
| A shuffled join passes over a worker that lacks room, and then waits. | `test_liveness.py`, for the first half |
| The cache leaves half of the disk's reserve. | `full_disk.rs` |
| ASOF JOIN, calendars and provisional columns have estimates. | Their own tests, and no storm |
| A Debezium deletion that is older than its row is refused. JDBC is told of every instant. | `test_keyed_feeds.py`, `test_time_zones.py` |

One promise is narrower. A coordinator that is cut off from only a minority of the workers sends its clients away [after about 5 s](../../docs/overload.md), where the list of promises says 3.

One gap was seen in the code, and not tried. A worker ignores the tasks of a query that has ended uncancelled when it renews its leave to lay out. So if that query is resumed under the same id and then cancelled, laying out goes on.

## Tests that were changed

| Test | As strict as it was? |
|---|---|
| The fault suite, and the shuffle's tests | Yes. They only gain cases. |
| `tests/fleet` | Yes. The verdict on a cancel is the same. The warm-up asks every kind of query at once, which makes the time to lay out a best case. |
| `bench_corrections.py` | Stricter: a batch has a full 20,000 distinct ids. On a file system in memory it leaves out the targets for bytes, which zero used to meet. |
| `bench_cold.py`, `test_parameters.py` | Stricter. Side files are made cold too, and an `xfail` is gone. |
| `test_remnants.py` | Yes. An expected failure that stood in for JDBC gave way to a test with JDBC itself. |
