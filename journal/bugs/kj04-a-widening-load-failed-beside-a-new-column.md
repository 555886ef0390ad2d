# KJ04: a long load that adds a column fails beside an ADD COLUMN

**Found by.** A model tester of the fix of N36.

**How it showed.** A long load with `adds_columns` brings a new column. If an `ALTER TABLE .. ADD COLUMN` of another name comes before its next part or its publication, it fails with `table_changed`. Nothing is loaded, and nothing is lost. It was so before that fix too.

**Promise.** A write goes on if a column is added to its table (docs/changing.md).

**Cause.** `widening` in crates/write/src/load/widen.rs takes the new columns by their places, and the other column now has that place and its id.

**Test.** `KJ04` in tests/defects/test_capitals_and_totals.py.

**Open.**
