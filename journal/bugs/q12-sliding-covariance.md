# Q12: a sliding covariance remembered rows that had left

**How it showed.** After one large row, COVAR_POP, CORR and REGR_SLOPE stayed wrong for the rest of the partition.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion subtracts what leaves a frame.

**Fix.** They have an accumulator of our own, which subtracts nothing, as the variances do (`dialect/covariance.rs`).

**Test.** `test_Q12` in `tests/defects/test_sql.py`, and `test_numbers_are_duckdbs` in `test_types.py`.

**Cost.** CORR over very many groups keeps an accumulator for each, as COVAR did, and so takes more time and memory.

**Who tried to break it.** A second engineer, who did not write it,
tried five of these functions over a sliding frame, and AVG, SUM and STDDEV after a huge row. All were DuckDB's.
