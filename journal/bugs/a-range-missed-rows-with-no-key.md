# A RANGE that ends before its row missed some rows whose key is NULL

**How it showed.** With `RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING`, 10,000 rows with no key had counts of their own batch and those before it, and not of all 10,000.

**Found by.** The engineer who tried to break [Q11](q11-range-offset-rounded.md).

**Cause.** DataFusion takes such a frame to need no later row. That of a row with no key is all the rows with none.

**Fix.** Those rows take their value from the same call with a frame that ends at the current row, which waits for its peers (`dialect/frames.rs`).

**Test.** `test_a_range_that_ends_before_its_row_has_all_the_rows_with_no_key` in `tests/defects/test_plans.py`.

**Cost.** Each such call is computed twice.

**Who tried to break it.** A third engineer, who did not write it, tried fifteen such frames on 70,000 rows and more, and some 1,800 random windows. NULL keys
were right, but [infinite and huge ones](a-range-missed-the-peers-of-an-endless-key.md) were not.
