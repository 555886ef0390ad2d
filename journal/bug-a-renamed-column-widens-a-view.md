# Renaming a column widens a view that filters by it

**How it shows.** A view has `FROM payroll p WHERE EXISTS (SELECT 1 FROM shared WHERE dept = p.dept)`. Once an admin renames `shared.dept`, its readers get every row of `payroll`, and nobody is told.

**Found by.** A tester of operations, who saw a `NATURAL JOIN` widen too.

**Cause.** A view is kept as text, and its names are bound at each use. With no such column in `shared`, `dept` is the outer row's.

**Still open.** No fix was tried. One would be to refuse a change of columns after which a view binds a name otherwise. A view that writes `shared.dept` gives the name nowhere else to go.

**Test.** `test_renaming_a_column_of_the_table_*` in `tests/defects/test_remnants.py` is expected to fail.
