# J07: a plan that a pilot led to lacked its second pass

**How it showed.** `STDDEV` of a joined column failed as internal when a filter dropped a sentinel value.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** After the pilot the filter moved above the join, the column's range widened, and the variance needed a second pass. The new plan was given the old one's, which was none.

**Fix.** A plan that needs a second pass does not take the place of one that needs none.

**Test.** `test_J07_*` in `tests/defects/test_joins.py`.

**Cost.** Such a query keeps the order of joins that it had before its pilot, and reads its tables only once.

**Who tried to break it.** A second engineer, who did not write it, dropped the sentinel under variances, products, CORR, a median, ROLLUP, a window, a subquery and a left join. All equalled DuckDB.
