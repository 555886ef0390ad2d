# Renaming a column widens a view that filters by it

**How it showed.** A view has `FROM payroll p WHERE EXISTS (SELECT 1 FROM shared WHERE dept = p.dept)`. Once an admin renames `shared.dept`, its readers get every row of `payroll`, and nobody is told.

**Found by.** A tester of operations, who saw a `NATURAL JOIN` widen too.

**Cause.** A view is kept as text, and its names are bound at each use. With no such column in `shared`, `dept` is the outer row's.

**Fix.** Before columns are renamed, dropped or added, each view above the table is planned with the old columns and with the new. If it would name other columns of an outer row, or
join by others, the change is refused (`require_same_bindings`).

**Test.** `test_renaming_a_column_of_the_table_*` and `test_no_change_of_columns_makes_a_view_mean_others` in `tests/defects/test_remnants.py`.

**Cost.** Such a view must be replaced or dropped first. Each view above the table is planned twice.

**Changes that no one statement shows.** That judged one change at a time, and only of a view that can be planned before and after. So an admin still changed a view's meaning by making its table again with other
columns, by a change while the view was broken, by replacing a view under it, or by moving the columns of a `*` that it names by position. Now a view stores a digest of what its names stood for (`meaning.rs`), and each use compares
it. Where it differs, neither that view nor any over it lends anything, and a backup has those closed. A reader who may read all that it names is answered as before, and as DuckDB would. `ALTER TABLE` goes by the same digest, and
may bring back the meaning that was stored. `test_a_table_that_is_made_again_*`, `test_a_view_whose_names_have_come_*`, `test_neither_a_restart_*` and `test_views_go_on_sharing_*` test it.

**What that cost.** Format: a view's text has one more comment, which earlier releases pass over. A view is planned once more when it is made, and for each backup, and its plan is walked once more at each use.
Availability: a column that a view takes by its place, under a list of names, by `ORDER BY 2` or in a union whose sides differ in two names or more, cannot be renamed until the view is dropped or replaced, since that cannot be told from another column in its place.

**What is left.** A view that an earlier release stored has no digest until it is replaced or restored, and is guarded only at `ALTER TABLE`. No test can make such a view.
And a `*` stands for whatever columns there are, so one that `EXCLUDE` names is shown once it has another name and a new column has the old, and `IN (SELECT * FROM t)` goes by whichever `t` has. Telling those from a
column that was added takes an id for each column, which tables do not have; that was not tried. `test_a_column_that_a_view_excludes_*` is expected to fail.

**Who tried to break it.** A second engineer, who did not write it, tried 20 changes under views with subqueries and joins, also by `--merge-schema` and as a loader.
Most were refused, or left the view the same or failing. Three showed hidden values: two that were made while an earlier renaming, of a column or of the table, had
left the view failing, and one under a view that names the columns of a `*` by position.
A third tried the digest with some 50 views through a restart, a restore, another coordinator, loads and changes of columns, and none stopped sharing without cause. Four came to show more: under a list of names where the columns' names had
spaces, in a `UNION` whose sides had different names, by `IN (SELECT *)` of a table that was made again, and by `* EXCLUDE (pay)` once `pay` was renamed and added anew. After a return to the code before, a loader's views of views lent nothing until the next upgrade.
The first two of those four are mended, as `test_a_view_tells_columns_of_any_name_*` shows.
A fourth found both mended, and that 21 views shared as before through a restart and a restore. But one with `EXCEPT SELECT *` came to show a hidden row when that table was made again with its columns in another order.
The digest now has which key is joined to which: `test_a_view_tells_columns_that_have_changed_places_*`.
A fifth found that mended: seven views with `EXCEPT` or `INTERSECT` shared as before through a restart and stopped once the columns changed places, and three that join by name went on sharing the same rows.
