# A prepared statement read swapped columns

**How it showed.** `price (usd)` and `price (eur)` changed places under `SELECT *`, and the rows were sent by the old description.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** L40 lets any name with a parenthesis change, since a column may be named after a parameter's value.

**Fix.** Only a statement with parameters has that leave.

**Test.** `test_L40_columns_with_parentheses_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, [swapped them under a statement with a parameter](names-with-parentheses-and-parameters.md).
