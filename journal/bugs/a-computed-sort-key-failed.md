# `ORDER BY amount < 5` failed

**How it showed.** On the exact-only path, an ORDER BY, a window or an ordered STRING_AGG failed with "does not satisfy order
requirements" if a key compared a float or the value of a function. That was new with [our own sorts](../the-rules-that-are-trusted.md).
So was the failure of `ROW_NUMBER() OVER (ORDER BY 1)` with no column beside it. `COUNT(*)` over `ORDER BY random() LIMIT 5` had always failed.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** To see whether rows are in a key's order, DataFusion works out the key's range. It cannot for such keys, and then takes even
rows that have just been sorted for unsorted. And a sort by a constant or by `random()` alone was left with no column.

**Fix.** Each computed key is a column, made in a step ahead of the one that sorts by it (`sql/ahead.rs`).

**Test.** `test_rows_are_sorted_by_any_computed_key` and `test_rows_with_no_column_are_sorted_by_a_constant` in `tests/defects/test_plans.py`.

**Cost.** A sort holds each computed key beside its row. Not measured.

**Who tried to break it.** A second engineer, who did not write it, sorted by computed keys under RANGE, DISTINCT, ROLLUP, FILTER and a recursive CTE,
and by NaN and constants. All were right. A column that is itself named `#ahead 0` is refused.
