# A correlated value was refused in most places

**How it showed.** `(SELECT MAX(id) .. WHERE m.kind = o.kind)` failed in an ON, an ORDER BY, a GROUP BY, a window and, on the exact-only path, an aggregate. So did one with a
condition on the outer row alone, and `m.kind BETWEEN o.kind AND o.kind`, which 255d56e had answered.

**Found by.** The engineer who tried to break [an earlier fix](a-correlated-key-that-was-simplified.md), for the range of one value.

**Cause.** DataFusion makes such a subquery a join only in a filter or a select list, and lifts only an equality with a column out of its aggregate.

**Fix.** The value is computed in a step ahead: for an ON, on the side that it names, or above an inner join if it names both. A condition on the outer row is
compared with a column that is always true. A range of one value is an equality again. One that names both sides of an outer join is refused, and says so.

**Test.** `test_a_correlated_value_may_stand_anywhere` in `tests/defects/test_plans.py`. Its three cases are now among ten, on both paths.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, asked 1,300 random queries with such values in every clause and kind of join. One answer
differed, and there DuckDB was wrong. [A key that is computed from one](two-values-ahead-had-one-name.md) failed. A subquery that selects from the outer
row, and EXISTS or IN in the ON of an outer join, are still refused.
