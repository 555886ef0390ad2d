# An EXISTS with no key paired every row with every row

**How it showed.** `id < 0 OR id NOT IN (SELECT id + 1 FROM t)` took 0.4 s on 130,000 rows before [our own simplifier](../the-rules-that-are-trusted.md),
and after it had not ended when given up, at 4 s. A plain `EXISTS (SELECT 1 FROM t)` had always been as slow.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Such a NOT IN asks whether its subquery has any row, in case the value is NULL. DataFusion's simplifier dropped that where no value
could be. The question is a join with no key, which lists all pairs.

**Fix.** A subquery that is asked only whether it has rows gives at most one (`sql/duplicates.rs`).

**Test.** `test_whether_a_subquery_has_rows_is_asked_once` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, asked ten more, with offsets, totals, and semi and anti joins. All were right, but
[one that tests only the outer row](an-exists-of-the-outer-row-alone.md) did not end.
