# Renaming a column widens a view that filters by it

**How it showed.** A view has `FROM payroll p WHERE EXISTS (SELECT 1 FROM shared WHERE dept = p.dept)`. Once an admin renames `shared.dept`, its readers get every row of `payroll`, and nobody is told.

**Found by.** A tester of operations, who saw a `NATURAL JOIN` widen too.

**Cause.** A view is kept as text, and its names are bound at each use. With no such column in `shared`, `dept` is the outer row's.

**Fix.** Before columns are renamed, dropped or added, each view above the table is planned with the old columns and with the new. If it would name other columns of an outer row, or
join by others, the change is refused (`require_same_bindings`).

**Test.** `test_renaming_a_column_of_the_table_*` and `test_no_change_of_columns_makes_a_view_mean_others` in `tests/defects/test_remnants.py`.

**Cost.** Such a view must be replaced or dropped first. Each view above the table is planned twice.

**What is left.** One change is judged at a time, and only of a view that can be planned before and after. So an admin still changes a view's meaning by making its table again with other columns, by a change
while the view is broken, or by moving the columns of a `*` that it names by position. The view would have to record what each name meant. That is a change of format, and would also end every view whose inner view
is replaced, so it was not made. `test_a_table_that_is_made_again_*` is expected to fail.

**Who tried to break it.** A second engineer, who did not write it, tried 20 changes under views with subqueries and joins, also by `--merge-schema` and as a loader.
Most were refused, or left the view the same or failing. Three showed hidden values: two that were made while an earlier renaming, of a column or of the table, had
left the view failing, and one under a view that names the columns of a `*` by position.
