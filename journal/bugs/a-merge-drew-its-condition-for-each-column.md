# KA12: a MERGE drew its condition anew for each column

**Found by.** A model tester of the core, by asking which parts of a statement are copied.

**How it showed.** A view sampled ids by `random()`. `WHEN MATCHED AND t.id IN (SELECT id FROM sample) THEN UPDATE`, beside an `INSERT` clause, overwrote values with NULL in 376 of 1,000 rows, some of them the id. Beside a second `UPDATE`, rows got one column from each clause.

**Promise.** A `MERGE` changes the rows that DuckDB would, and `random()` in a `WHEN` is refused.

**Cause.** `Target::plan`, in `plan/statements/write/merge`, copies each condition into the `WHERE` and into a `CASE` for each column. The refusal looks only at the text of the statement, and not into views.

**Test.** tests/defects/test_read_twice.py, `KA12`.

**Open.**
