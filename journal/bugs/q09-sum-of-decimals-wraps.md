# Q09: a sum of long decimals wrapped

**How it showed.** Four DECIMAL(38, 18) of 9e19 summed to 1.97e19 on the exact-only path.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion's SUM wraps at 128 bits.

**Fix.** Values that may have over 24 digits are summed in 256 bits, in groups, windows and under DISTINCT, and a total that does
not fit is an error (`dialect/sums.rs`).

**Test.** `test_Q09` in `tests/defects/test_sql.py`, and `test_a_long_sum_is_right_or_an_overflow_in_every_kind_of_step` in
`test_types.py`.

**Cost.** On the exact-only path such sums, which include most products of decimals, hold and send twice the bytes. The time was
not measured.

**Who tried to break it.** A second engineer, who did not write it,
summed long decimals under DISTINCT, FILTER, ROLLUP and sliding frames, short of an overflow. All were DuckDB's.
