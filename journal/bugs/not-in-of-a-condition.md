# NOT IN forgot a NULL when it sought a condition

**How it showed.** `(id > 9 AND false) NOT IN (SELECT flag ..)` kept every row, though a flag was NULL.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** DataFusion minds the NULL only while what is sought has a column. A CASE was known to lose its columns as it is simplified,
but an AND, an OR, a BETWEEN and a list were not.

**Fix.** For those too the NULL is spelled out (`sql/unknowns.rs`).

**Test.** `test_not_in_minds_a_null_when_what_it_seeks_turns_out_constant` in `tests/defects/test_plans.py`.

**Cost.** Such a NOT IN reads its subquery three times.

**Who tried to break it.** A second engineer, who did not write it, tried sixteen more, with constants from subqueries, NULLs of other types, an ON
and a HAVING. All that DuckDB answers were right. Nearby, [ALL and ANY](a-column-was-compared-with-itself.md) were not.
