# Chance failures in the defect tests, from `test_memory.py` on

One test in 4,000 failed by chance in each of several full runs, and never the same one. So a model read every test in `tests/defects/test_[m-z]*.py`
for an order of events that it assumes and the product does not promise. Those with faults or waits were also run with random delays: up to 80 ms in
the nodes' syncs and 30 ms in their sends, or up to 0.7 s before the test's own requests and faults.

## What was changed

*Seen* means that it failed so in a run. The others are inferred from the product's code.

| Test | What it assumed | Seen | Now |
|---|---|---|---|
| `spills`: `check_under_damage` | Every nameless file of over 4,000 bytes is a spill. But a damaged spill makes the node probe its disk with one of 4,096, and a damaged probe rightly ends the query. | Yes | Only larger files are damaged |
| The same | A descriptor leads to the same file when it is opened as when it was listed; a file is found before the query ends | No | The name is checked after opening. A query that met no damage is judged, and asked again. |
| `present_rights`: an export in the history | An export that fails at once has sent its head | Yes, with delays | It may end with none |
| `shared_revocations`: OF06 | A REVOKE has committed by its first line | No | It waits until the reader is refused |
| `one_sick_machine`: SC05, and the disk that damages writes | A probe, which syncs a file, ends within the 100 ms that a request waits for it | No | One waits until an INSERT is taken, and counts the rows. The other waits for the probe's line in the log. |
| `remnants`: three tests of a stopped coordinator's history. `sessions`: three tests. `overtaken`: one. | The latest rows load within the second that a reader of `query_history` waits, and the table is made within five | No | They judge the first answer that has no notice of missing rows, or wait for the row |
| `operations`: a coordinator that is stopping | A request that was sent before SIGTERM has been read before it | No | It waits for `100 Continue` |
| `odd_files`: an export that is killed | No descriptor closes while its link is read | No | Such a link is passed over |
| `present_rights`, `security`: mock servers | A port stays free while Python starts | No | `reserved_port` |
| `repeated_questions`: the expected failure | A worker lists its side files within a second. Otherwise the test would pass, and so fail. | No | It looks 20 times |
| `undecided`: 12 tests | 34 of 40 stops are right. At a true 95%, one sample in 300 has fewer. | No | `assert_runs_cover`: the same bound, and more runs near it |

One cause was the product's: the command learnt of Ctrl-C through a task, so a reply that came with the signal could hide it from PC07. That is mended in `client/interrupt.rs`.

A model that wrote none of it checked the changes to `check_under_damage`, OF06, both tests of probes, the stopping coordinator and `remnants`. SC05 no longer needs the very first INSERT
after the repair to succeed, which no document promises. It found the others as strict.

## What was looked at and left

- **Order within a module.** A runner may steal a module's later tests, and run them on one cluster before the earlier ones. 450 tests of 18 such files pass in reverse order.
- **Coverage.** In one run of `picked_rows` and `rows_as_squares`, every sample held in over 95% of its intervals, and the bound is five standard errors below that.
  The samples of 20 runs in `stored_order` would each miss it once in 3,000 at a true 95%.
- **Limits of time.** P04 takes 60 to 80 of its 240 s, and missed that at a load of 490 on 12 cores. The thinnest margin found is that of `runaways`' `many_users_with_a_long_query_each`: 9 of its 15 s, or 17 core-seconds on two cores. It missed that in two runs of four when other programs shared those cores. Many others assume that no node is kept from running for 450 ms, after which it counts as silent.

A wrong guess: the reading cleared the test of spills for the number of attempts that it could spoil, and missed the probe. A full run found that.
