# A column of a USING was the wrong side's, and an outer star lost one

**How it showed.** After `o LEFT JOIN p USING (id)`, `HAVING COUNT(id)` counted `p.id` if that was selected, and `SUM(id)` summed an alias. An EXCEPT of `o.id, p.id` compared the first twice.
A USING in a subquery took a column from an outer `*` over tables of the same names.

**Found by.** A tester of the exact answers.

**Cause.** DataFusion keeps both sides' columns, and looks for a name that is therefore ambiguous among those that are selected. It gathers the USINGs of the whole plan below, subqueries included.

**Fix.** The name gets its table in every clause, where that is known to be the first. Where it is not known, and could be mistaken, the query is refused. Such a `*` is written out table by table.
EXCEPT and INTERSECT compare by position.

**Test.** `test_a_merged_column_is_the_left_sides_*`, `test_a_using_in_a_subquery_*` and `test_a_name_that_is_in_doubt_*` in `tests/defects/test_names.py`.

**Cost.** Beside a NATURAL JOIN any name may be merged, so some that are not are refused too.

**What was left.** A `*` with `EXCLUDE`, or over a semi or an anti join, was refused where tables of the same names were joined by `USING` earlier. [That is mended](a-star-beside-an-earlier-using.md).

**Who tried to break it.** A tester who did not write it compared some 40 joins by `USING` and `NATURAL`, and random ones, with DuckDB and with the build before. No answer had
become wrong. Newly refused were `SUM(y) AS y .. HAVING SUM(y)` beside a `NATURAL JOIN`, and a `*` with `EXCLUDE` or over a semi or an anti join, where a CTE joins the same
tables by `USING`.

After that: `j.id` of `(t RIGHT JOIN u USING (id)) j` was still the left side's, so such a join with a name is refused. `test_a_join_with_a_name_*` shows it.

A second engineer, who did not write it, found each such named join refused. But with no name, `v JOIN (t RIGHT JOIN u USING (id)) USING (id)` was joined by the left
side's key, and counted 17 rows for 50. A `FULL JOIN` was wrong likewise.

After that: it is refused, as it is without parentheses.
`test_a_join_in_parentheses_*` shows it.

A second engineer, who did not write it, found that a semi or an anti join by `USING` still took the left side's key: `t SEMI JOIN (z RIGHT JOIN u USING (id)) USING (id)` counted 20
rows for 60. And `(t JOIN z USING (id)) RIGHT JOIN u USING (id)`, which had been answered rightly, was newly refused, with three like it.

After that: [both are mended](using-in-a-semi-join.md).
