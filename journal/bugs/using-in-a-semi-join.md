# A semi or an anti join escaped the checks of USING, and sound joins did not

**How it showed.** `t SEMI JOIN (z RIGHT JOIN u USING (id)) USING (id)` counted 20 rows for 60. A `*` lost a column if a subquery or a CTE had a semi join of the same tables by `USING`.
And `(t JOIN z USING (id)) RIGHT JOIN u USING (id)`, once answered rightly, was refused.

**Found by.** A tester of [the fix before](using-named-the-wrong-side.md).

**Cause.** The checks knew only of joins that merge columns. And that of a right or a full join counted every `USING` of the `FROM`.

**Fix.** Semi and anti joins count (`joined_by` in `sql/using.rs`), so the first is refused and the `*` is whole. Only the joins that enclose a right or a full join can have it refused.

**Test.** `test_a_semi_or_an_anti_join_by_using_*` and `test_a_right_or_full_join_by_using_*` in `tests/defects/test_names.py`.

**Cost.** A `*` with `EXCLUDE` is refused if a subquery in its conditions has such a join of the same tables, as it is for other joins.

**Who tried to break it.** A second engineer, who did not write it, compared some 240 queries with DuckDB and the build before: each pair of six kinds of join, nested three ways, and stars beside subqueries. None was wrong, and none that was right had become
refused. Over half are refused, among them a semi or an anti join by `USING` in parentheses.
