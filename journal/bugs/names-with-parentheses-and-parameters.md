# With parameters, swapped columns were still read by their old description

**How it showed.** Under `SELECT *, upper($1)`, `price (usd)` and `price (eur)` changed places unnoticed.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [Any name with a parenthesis](names-with-parentheses.md) could change in a statement that had parameters.

**Fix.** Names may differ only if the statement, with the values that it had when it was described, still gives the names that the client was told.

**Test.** `test_L40_columns_with_parentheses_` in tests/defects/test_lake.py.

**Cost.** Such a statement is planned once more when its names differ. If its values were over 16 KiB, it must be prepared again.

**Who tried to break it.** A second engineer, who did not write it, swapped a view's columns under 30 prepared statements, described or not, with the parameter in several
places and with columns that are named as its values would name them. Each was answered before the swap, and refused after it.
