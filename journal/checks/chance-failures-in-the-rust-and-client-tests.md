# Chance failures in the Rust and client tests

Every cluster test and client test was read for an order of events that the product does not promise, as were the unit tests that use time or threads.
The suspects were then repeated on twelve cores with a load of 150 to 650. About 200 of the 217 cluster tests ran there at least once. No limit was loosened, and a tester who did not write the changes checked them, but for the longer sleep.

## A fault of the product

`greedy::no_query_takes_a_node_down` passed on 32 cores and failed 4 times of 4 on 12: [a computed text was copied for each group](../bugs/a-computed-text-for-each-group.md).

## Tests that failed

| Test | Failed | Cause | Change |
|---|---|---|---|
| `loading::a_coordinator_that_is_paused_in_mid_load_*` | 2 of 3 | A coordinator leaves a note of its files every second, and the sweep spares those for a day. The test waited for all to be swept. | The second coordinator joins only after the pause. One that is alone leaves no note, so the test now covers only such a sleeper. It passed 12 of 12. |
| `partitioned::an_index_is_kept_*` | 3 of 4 | With three copies, building the index moved no rows, and the load decided which workers had to be sent the plan. | One copy: 2.0 MB and then 46 kB. |
| `side_files::a_correction_does_not_send_*` | 2 of 5, in a probe | Each worker is sent the list of outliers with its first task, so the load decided which query paid. | One worker, and a longer list. With three workers and one copy, other traffic would have hidden the list. |

## Tests that could have

| Test | Cause | Change |
|---|---|---|
| `side_files::*` | "100%" counts only columns that have some file, so it showed when one query's were whole and the other's not begun. | They wait for all four columns. |
| Three of those | A stand-in for a slow worker fetches side files too. | They compare the holders' files. |
| `side_files::small_loads_take_*` | It slept 7 s for an inventory, and those are up to 6 s and a sync apart. | 15 s. Nothing shows the event from outside, so this is still a sleep. |
| `masks::compaction_keeps_up_*` | The writers could end before the first purge, and the race was looked for in one coordinator's log. | They go on until either log shows it. |
| `full_disk::compaction_stops_*` | The disk was emptied just before the cluster stopped, and compaction could use it meanwhile. | The cluster stops first. |
| `upkeep::a_copy_that_rotted_*` | It could see the rotten file, and then two copies as that went into quarantine. | It counts first. |
| `Harness::coverage` | An entry that covers just 95% looks short 1 time in 300, and there are over a hundred. | A question that looks short is judged on ten times as many new runs. |
| `coverage::cases::hard_cases_cover` | Such an entry fails 300 runs 1 time in 400. | 1,500 more have the last word. |
| `random::*` | A query whose worst column holds 90% of the time failed 60 seeds 1 time in 1,500. | Up to 240 seeds: 1 in 20 million. One at 70% fails as before. |
| `test_console_charts.py` | Two waits were 10 s, where all others are 60. | They are like the others. |

Every Python and Node.js package of the tests is now pinned, in `scripts/constraints*.txt` and `scripts/install-tools`. Debian's are not: the browser, `psql`, Java and etcd.

## Measured, and left

| Question | Answer |
|---|---|
| Are first estimates equal to the last bit? | In 300 runs of 300 with side files, and 500 of 500 dealt. |
| Do the queries of `dealt::by_value` stop early? | In 100 runs of 100 each, having read at most 38%. |
| Does a hot key flood an owner? | In 100 runs the busiest had at most 1.67 times the mean, and as a rule 1.13. The limit is 2. |
| `rounds::a_client_that_does_not_read_*` | It failed when the query took over 30 s, after which such a client is cut off. That was starvation. |
| The self-join on `rpad` in `greedy::no_query_*` | It passed its 60 s once. It takes 35 core-seconds, before the fix and after, and was getting half a core. |

**Not explained.** Once, a worker of `dealt::by_value::small_steps_*` vanished in mid-query. It logged nothing, and the kernel logged no fault and no lack of memory, which points to a SIGKILL from outside.
Several suites were running, and process ids came round every few minutes. No test was found that signals a stale one.
