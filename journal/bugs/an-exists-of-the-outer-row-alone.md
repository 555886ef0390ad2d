# An EXISTS that tests only the outer row paired every row with every row

**How it showed.** `id < 5 OR EXISTS (SELECT 1 FROM t other WHERE t.id > 1000)` had not ended after 30 s, on 400,000 rows.

**Found by.** The engineer who tried to break [the first fix](an-exists-with-no-key-paired-every-row.md).

**Cause.** [The first fix](an-exists-with-no-key-paired-every-row.md) knew only a join with no condition.

**Fix.** One row of the subquery is enough whenever the condition names none of its columns.

**Test.** `test_whether_a_subquery_has_rows_is_asked_once` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, asked it under NOT, as semi and anti joins, of no rows, and in random correlated queries. All
that were answered were right.
