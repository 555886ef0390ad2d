# Trying the last known faults

A model tester who wrote none of the fixes had one try at each, for about twelve minutes in all, on four busy cores. No row was lost, and no exact answer was wrong.
Nodes were paused, but none was killed, and there was no load: this is not a fault test.

## Finds

| | What happens | How to see it |
|---|---|---|
| 1 | **A stop under `OFFSET` gives the wrong page**, in 4 of 12 runs, at 6% read. A wide undecided group among the skipped rows holds up nothing. The notice does count 2 undecided groups. With no `OFFSET`, 0 of 12. | On `loads` of test_undecided.py: `SELECT lane, AVG(price) FROM loads GROUP BY 1 HAVING AVG(price) > 1e6 ORDER BY lane LIMIT 3 OFFSET 2`, until 2%. |
| 2 | **Some stops now run to exact** though no group is near the cut. The release before stopped each at 6%. | 4 million rows in 20 lanes, with means 100 apart and a spread of 20. `HAVING (AVG(p) > 1060) IS TRUE`; the same test in a `CASE`; `HAVING STDDEV(p) > 1`; `HAVING AVG(p) > MAX(d.least)` with a joined table; `ORDER BY MAX(p) DESC LIMIT 3`. The manual foretells it only for a test of `MAX` or the like. |
| 3 | **Some outer joins still pair a hot key only to drop it.** They were unfinished after 15 s, where like full joins took 1 to 6 s. | 150,000 rows of one key on each side, all with `v = 1`. `a LEFT JOIN b ON a.k = b.k WHERE a.v > b.v OR b.id IS NULL`, and two other filters of both sides. `a FULL JOIN b ON a.k = b.k RIGHT JOIN c ON c.k = a.k WHERE a.id IS NULL`. Also `FULL JOIN .. ON a.k = b.k AND a.v > b.v`, which the manual admits. |
| 4 | A refusal that the manual lists reads "Internal error: Cannot run range queries on datatype: Struct". | `rank() OVER (ORDER BY (a, b))` |

Under `ROLLUP` with that `HAVING`, 1 of 42 runs stopped with other groups than the exact answer has, and a notice of 11 undecided. It did not recur, and its cause is not known.

## What held

| Fix | What was tried |
|---|---|
| Retention | The manual's five examples, and steps of 7 and 8 days. A stray that came first, an undone stray, and a restore of a held table. Four tables upgraded from the release before. Holds showed in `status` and in the alert's metric; the rule itself was not run. |
| | A model of the manual's four rules, written after reading the code too, against 30 tables with ten random changes each: loads, strays, old rows, deletes, `--replace`, confirmations and new retentions, with several `max_gap`s. All 330 comparisons agreed. |
| Hot keys | 153 random full, left and right joins agreed with DuckDB, with and without estimates: filters, conditions, later joins, subqueries, NULL keys and floats. 111 had about 7,000 hot rows a side, and 42 had 60,000, where the log showed reductions. 37 more passed my limit of 3 to 12 s, and were not compared. |
| Stops | About 65 queries, with 3 to 12 seeds each, and no failure or panic. Plain `HAVING`, `QUALIFY`, top N, joins and filters over groups lost no group. With a focus on another lane the wide lane can be missed, as the manual says, and the notice counted it. |
| Tuples | Four more sorts and comparisons agreed with DuckDB. |
| Rights at the commit | A token revoked during `INSERT .. SELECT`, `CREATE TABLE AS` and a load, and `NOLOGIN` during `DELETE` and `UPDATE`: each failed, and changed nothing. Other writes ended before the right did, so they prove nothing. |
| `NOLOGIN` | Seven statements of an admin who was shut out were refused, their own `LOGIN` too. |
| Console | Month, total and ten lanes draws ten lines of the total. Carry on and saved queries were tried only by the project's tests: the 32 of charts and claims pass. |
| JSON and Iceberg | GA27 to GA29 pass. `UPDATE`, `INSERT .. SELECT`, an empty text and a CSV are refused too. |

## The replaced tests, by reading

| Test | Verdict |
|---|---|
| test_paces.py, now test_gaps.py | **Stricter about loss.** Every case of loss is kept, OF01 and PG09 as cases of one test. `assert_held` now waits for a pass and requires the hold. PE02, PG12 and PE05 declare their gap, which concerns only needless holds. |
| `expire` of test_operations.py, and the clocks of test_remnants.py | **As strict.** A `max_gap` of 100 years leaves only the doubt of the clocks to save the rows. The confirmation in the second comes before the misdated row. |
| `test_W31_W33..[view]` | **Not as strict.** The old one, an expected failure, required that a disabled author's view stop lending by itself. The new one asserts that it goes on lending until `NOLOGIN`. It is a sound test of the new promise, and docs/limits.md states the 30 days, but the old demand was given up, not met. |
| `test_W31_W33..[session]` | **Stricter in effect**, since it must now pass. It allows 10 s, where the old one allowed 20 requests. |
| `test_a_string_keeps_its_quotes..` | **As strict.** The old one required a text that is no JSON in a JSON column, against GA27. The new one keeps the check of `VARCHAR` on another table, and adds the refusal and the unchanged row. |
| `pause` of the harness | **As strict.** It only waits until the fault has taken hold, and no limit or workload has changed. |

The test of a disabled author's view was not as strict as the one that it replaced. So that expected failure is back, beside the new case.
