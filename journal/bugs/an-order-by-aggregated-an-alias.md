# An aggregate in an ORDER BY was of an alias, and not of the column

**How it showed.** `SELECT g, SUM(w) AS w .. ORDER BY MAX(w)` failed, in DataFusion's words.

**Found by.** A tester of [the fix of nameless subqueries](a-nameless-subquery-showed-its-tables.md).

**Cause.** In an ORDER BY, DataFusion takes any name for an alias first. The aggregate that it then computes, of the column, is not the one that it looks for.

**Fix.** A name in such an aggregate that is also an alias is marked, and gets its table as it is planned (`ColumnsFirst` in `sql/scopes.rs`).

**Test.** `test_what_an_order_by_aggregates_*` in `tests/defects/test_names.py`, and `test_an_aggregate_in_an_order_by_*` in `tests/defects/test_remnants.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, compared some 30 such orders, with joins, grouping sets, `DISTINCT` and windows, with DuckDB and with the build
before, on both paths. None was wrong or newly refused.
