# Q16: clauses of an aggregate were ignored

**How it showed.** CORR, COVAR and REGR ignored DISTINCT. `QUANTILE_CONT(price, 0.5 ORDER BY id)` was the median of id.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The accumulators never read DISTINCT, and DataFusion puts the order among the arguments.

**Fix.** Both are refused, with what to write.

**Test.** `test_Q16` in `tests/defects/test_sql.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, put DISTINCT, FILTER, ORDER BY and IGNORE NULLS on some twenty aggregates and
windows. Each answer was DuckDB's. A grouped `BIT_XOR(DISTINCT ..)` beside another DISTINCT, and an ORDER BY in CORR beside other aggregates, fail
with an unclear error.
