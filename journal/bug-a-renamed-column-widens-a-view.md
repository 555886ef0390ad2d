# Renaming a column widens a view that filters by it

**How it showed.** A view has `FROM payroll p WHERE EXISTS (SELECT 1 FROM shared WHERE dept = p.dept)`. Once an admin renames `shared.dept`, its readers get every row of `payroll`, and nobody is told.

**Found by.** A tester of operations, who saw a `NATURAL JOIN` widen too.

**Cause.** A view is kept as text, and its names are bound at each use. With no such column in `shared`, `dept` is the outer row's.

**Fix.** Before columns are renamed, dropped or added, each view above the table is planned with the old columns and with the new. If it would name other columns of an outer row, or
join by others, the change is refused (`require_same_bindings`). A table that an admin drops, and makes again with other columns, is not judged so.

**Test.** `test_renaming_a_column_of_the_table_*` and `test_no_change_of_columns_makes_a_view_mean_others` in `tests/defects/test_remnants.py`.

**Cost.** Such a view must be replaced or dropped first. Each view above the table is planned twice.

**Who tried to break it.** A second engineer, who did not write it, tried 20 changes under views with subqueries and joins, also by `--merge-schema` and as a loader.
Most were refused, or left the view the same or failing. Three showed hidden values: two that were made while an earlier renaming, of a column or of the table, had
left the view failing, and one under a view that names the columns of a `*` by position.
