# Q19: ten numbers were not DuckDB's

**How it showed.** `//` and MEDIAN of a DECIMAL(38, 0), a float cast to HUGEINT, shifts, CORR of a constant, LEAST of a sum,
TRY_CAST of 39 digits, and a double too large for a FLOAT.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** One type stands for both HUGEINT and DECIMAL(38, 0). The rest were DataFusion's own answers.

**Fix.** Which of the two types a value has is told by which the query has a source of, and it is refused if it has both
(`dialect/hugeint.rs`). Shifts, CORR, REGR_SLOPE and casts to FLOAT give DuckDB's answers. TRY_CAST of a number that only DuckDB's
HUGEINT holds is refused. So is a constant that DuckDB would round beside a sum, in LEAST, GREATEST, COALESCE or CASE. One case is
left: beside a sum, a column or a branch of a UNION with more places keeps them, where DuckDB rounds them away. Our products have
more digits than DuckDB's, so a type does not show where it would round, and refusing them all would refuse right answers.

**Test.** `test_Q19` in `tests/defects/test_sql.py`, and `test_numbers_are_duckdbs` in `test_types.py`.
[A second fix](q19-places-beside-a-sum.md) mends the case that was left, and takes the place of `hugeint.rs`.

**Cost.** The refusals above. The median of decimals of a full 38 digits is an overflow.

**Who tried to break it.** A second engineer, who did not write it, found columns, VALUES and IN that kept places which DuckDB rounds away, and
replaced the guess between the two types: see [the second fix](q19-places-beside-a-sum.md). Shifts and CORR were not tried.
