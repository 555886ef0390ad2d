# The check at `b78bbde8`, and of the work that followed it

A model tester who wrote none of the engine made this check. It had six cores, which compilers shared. The load average is that of the whole host, which has 32.
**No run lost a row, gave a wrong answer or had an interval that fell short.** At these loads a missed time limit says little.

## The release build of `b78bbde8`

| Check | Load | First result |
|---|---|---|
| The outside checker of promises, seed 52711 | 10 to 30 | No violation of its 28 rules, in 96 faults, 477 changes, 2,628 queries and 22 cancels. |
| [The whole coverage table](coverage-at-b78bbde8.md), 100 runs of each case | 45 to 130 | None of 2,440 entries is short. The usual 1,000 runs would have taken some 30 core-hours. |
| The two cases with its four lowest entries, 90% to 92%, in 1,200 runs | 70 | All their entries cover 95.2% or more. |
| Outside coverage under faults, `--layout auto`, seed 52711 | 85 to 100 | Passes. The lowest of 18 entries is 96.1%, in 300 runs. |
| The same with `--layout fixed` | 100 | **No verdict.** It ended when `cluster start` found a killed worker still running. Probably that worker's background threads got no core on which to exit. |
| The outside defects | 20 to 130 | **639 of 646 pass.** See below. |
| The new scenario `by_value`, seed 52711 | 19 to 51 | No violation, in 94 changes and 486 exact answers. A first run was void, since the scenario gave its focus numbers where texts are due. |

### The seven cases of defects

| Cases | Why |
|---|---|
| CA42 | A known issue. |
| H23, H29, H32 | Each ran out of time, on cores that a coverage table shared. Run once more on ten cores of their own, to tell the host from the engine, they pass in 16, 35 and 61 s. |
| J01 twice, J08 | **The tests are wrong, and not the product.** Each first asserts that a plan says `hash lookup` or `index lookup`, and stops there. |

The released manual named those shapes, and said when the planner chose them. It did not promise that no better shape would come. The requests of these tests are still taken, as is `sought_lookups` in `without`,
so a documented program gets the same answers. One that searches a plan for those words sees a change, which the changelog states. `tests/defects/test_joins.py` has both tests, with today's shapes.

### What the coverage table did not meet

Its clusters had a fixed layout, so no case met an order by value. Its one dealt table had 40 groups, where rows are their own squares only from 1,024. It had small loads, but no correction.
Twelve cases were added: six of rows as squares, four of orders, and two of small loads. All but one read a table with masks and an `UPDATE`'s rows.
A case of an order waits until `EXPLAIN ANALYZE` finds rows by value. Nothing outside shows that rows were their own squares, so those cases were only written to meet the conditions of `takes_rows_alone`.

The table pools a case's groups, so **it could not see [one unlucky group of one deal](../bugs/few-blocks-of-one-deal.md)**. The sampler's author found that, and it has a test of its own.

## Earlier changes of tests

| Test | Change | Verdict |
|---|---|---|
| `changes_to_a_partner_are_patched_in_*` | 5% of the partner is deleted, and not 0.1%, before files must be made again. | Its answers are checked as before. **It is looser about when files are made again**, as the rule is, which waits for 1%. Any threshold up to 5% would pass. A deletion of 2% would hold the rule more closely. |
| `rows_stay_at_home_while_both_sides_*` | `ABS(b.k)` for `b.k` | As strict: the same seed, limits and comparisons. Without it the senders would drop the rows whose deferral it tests. |
| The storm and `growth` ask `joined` | One more analyst | Stricter. `cached` keeps its SQL, and its plan by `without`. |
| The meters' `losses` | Its plan must say `joined columns`, and not `cached`. | As strict: the same SQL, weight and limits. The 200 analysts thereby meet no hash lookup, which only the storms still do. |
| `projections` leaves out the log of queries | Files in a worker's `history/` do not count. | As strict for projections. Only `access/history/copies` writes there. |

## The promises that were narrower than before the merge

| Promise | Now | What the wider one takes |
|---|---|---|
| A change that fails has changed nothing | **Kept again**, and its exception is gone. | A load's deleted keys and its rows are one entry since `c3461025`. |
| A retention deletes only older rows | **Kept**, and worded so again. | Nothing. A hold only keeps more rows. |
| An undo brings back what its load replaced | Kept for every statement that the earlier release took. It is refused after a `MERGE`, a join, a subquery or a change of key. | Such a statement would have to be made again on the rows that come back, against its other tables as they then were. Earlier versions now keep those tables. `RESTORE` is a way back meanwhile, but takes back the later changes too. |
| The space of deleted rows comes back after the history | Within eight days, or at once with `--purge-seconds 0`. | Every touched segment would be built again within minutes, so a correction would cost its segments and not its rows. Purging sooner on idle cores would keep it on a quiet cluster. |
| `COUNT(DISTINCT)` is estimated up to 1.2 million pairs | **Not kept** beyond 30,000, where the bounds are loose or absent. | The sets that count in one scan would have to tell the values that were met once or twice, from which the upper bound comes. |
| The clients of a coordinator that is cut off are served elsewhere in 3 s | **Not kept** while it reaches most workers: about 5 s. | It waits 3 s for every silent worker, in case that one is only coming back. The other coordinator could say for how long it has heard that worker without a break, and then only a returning one need be waited for. While many nodes are late it sends nobody away, and would have to ask whether the others see the same. |

Earlier versions narrow one more, on purpose: a dropped table's disk comes back after a day, and until then the drop can be taken back.

## The work that followed

These are partly optimised builds of single parts, unless a row names the merge. The random trials compare with DuckDB, and were throwaway scripts.

| Of | Check | Load | First result |
|---|---|---|---|
| Earlier versions | The new scenario `versions`, seed 52711 | 79 to 98 | No violation, in 110 changes. |
| | The same, once it sent each restore and undrop again under its id | 73 to 81 | **Fails.** A repeated `UNDROP` was refused with `table_exists`, 11 times of 11. |
| | The same, with that mended | 73 to 105 | No violation, in 92 changes. |
| | 231 random changes, restores, undrops and doublings of the partitions, and 1,155 queries that mix versions | 80 to 120 | All right. |
| Late writers | `sick_side_files`, with the seed 80917 on which it had failed | 54 to 66 | No violation. |
| Packed shares | 400,000 rows of extreme values of 18 kinds, loaded in three layouts and exported | 70 | The same rows came back. |
| Deleted keys in one entry | `merges`, seed 52711 | 57 to 160 | No violation. |
| Dealing beside the rounds | `by_value`, seed 52711 | 57 to 160 | No violation. |
| New estimates | 53 queries of keys' extremes and first rows, `EXISTS` as a value, windows and sums over means, with NULLs, a hot key and corrections | 95 | All right, but for the rounding of a sum of doubles that is truly zero. With eight seeds each, only a gross shortfall would have shown. |
| The fused loop | 453 random joins between 151 corrections, some resumed at an earlier snapshot | 120 | All right. Of 44,616 intervals 0.8% missed, and none by three half-widths. |
| The merge at `502579ac` | The same, with 843 joins and 281 corrections | 60 to 170 | All right. Of 107,829 intervals 0.7% missed. |
| | Seven coverage cases of dealt tables, orders and small loads, 60 runs each | 60 to 170 | None is short. |

Reading found one thing before it was built. A week until a purge and a day of versions would have passed the eight days that are promised, so the purge comes after six.

### Tests that this work changed

| Test | Change | Verdict |
|---|---|---|
| `no_two_strides_share_a_run_*` | Removed, since strides now do share runs. | That rests on only shuffled rows lying side by side, which `test_shuffled_rows.py` holds. Two paced coverage cases take its place. |
| `focused_rounds_and_filters_give_the_same_*` | One query goes on to 0.4%, and not 1%. | As strict. A smaller sample now wants no order. |
| `test_RF06_*`, `test_SG05_*` | A value that is polled may be absent. | As strict. Each waits for the same state. |
| `a_backup_outlives_its_cluster` | `--keep-days 0` | As strict: the same count of files, which the earlier version would add to. |
| `test_a_backup_to_a_bucket_is_not_left_*` | It expected a refusal that has been lifted. | As strict. The folder must still be empty. |
| Two tests of seeking in `test_laying_out.py` | Their partner lies in partitions. | Stricter. It was a small load, which no relay served. |

## Not checked

The host was kept for the project's own tests from when the parts were merged. So the merge has had **neither the outside checker of promises, nor coverage under faults, nor the whole table**, though it changes the sampler.
Its last two parts, the new estimates and the scheduler's changes, are not in `502579ac`. Backups were only read, and not run.
