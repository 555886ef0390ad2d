# A name in REPLACE that was no column was passed over

**How it showed.** `SELECT * REPLACE (0 AS salary)` of a column called `Salary` gave the salaries, marked exact. A view that masked a column so showed it to its readers once it was renamed.

**Found by.** A tester of operations.

**Cause.** DataFusion replaces the columns that it finds, and does not ask whether it found each name. A name with capitals was refused even in quotes.

**Fix.** Each such name must be a column of what its `*` stands for (`sql/stars.rs`). One in quotes may have capitals.

**Test.** `test_a_mask_that_names_no_column_*` in `tests/defects/test_sharing.py`.

**Cost.** Such a view cannot be read until it is replaced.

**Who tried to break it.** A tester who did not write it tried `REPLACE` in some 25 places: views, CTEs, joins, nameless subqueries and stored tables. Nothing sound was newly refused but a name in another case, which had been passed over.
