# KJ05: a DELETE .. USING tested a column of the wrong table

**Found by.** A model tester of the fixes of JS11 and JU10.

**How it showed.** `orders` has `Status`, and `marks` has `status`. `DELETE FROM orders USING marks WHERE marks.id = orders.id AND status = 'old'` deleted all four rows, where a `SELECT` with that condition has one. Before those two fixes it deleted that one. It takes both.

**Promise.** A statement changes the rows that its condition names, and no others.

**Cause.** `as_exists` in crates/plan/src/statements/write/using.rs learns which tables a part reads by planning it without each. Without `marks`, crates/sql/src/retries.rs finds `Status` for it. So the part is moved out of the `EXISTS`, where it means `orders."Status"`.

**Test.** `KJ05` in tests/defects/test_capitals_and_totals.py.

**Fix.** The trials quote every bare name, so none can be found by other capitals. Such names are also refused again.

**Cost.** None.
