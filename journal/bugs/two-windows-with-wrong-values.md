# A median over a RANGE of dates counted months, and a BIT_XOR of NULLs was 0

**How it showed.** `MEDIAN(x) OVER (ORDER BY day RANGE 2 PRECEDING)` looked two months back. A sliding BIT_XOR of a frame with no value was 0, and not NULL. Random windows found both.

**Found by.** The engineer who tried to break [Q11](q11-range-offset-rounded.md), with random windows.

**Cause.** A bare offset is turned to days as a call is adapted, and a median took another branch there. DataFusion's BIT_XOR does not count its values.

**Fix.** Every call has its days counted. A BIT_XOR is NULL where a count over its frame is 0.

**Test.** `test_a_percentile_over_a_range_of_dates_counts_days` and `test_the_xor_of_a_frame_of_nulls_is_null` in `tests/defects/test_types.py`.

**Cost.** A count beside each BIT_XOR over a window.

**Who tried to break it.** A third engineer, who did not write it, asked some 1,800 random windows. Medians and BIT_XOR were right, but for [one of random
numbers](a-range-missed-the-peers-of-an-endless-key.md). They also found that [IGNORE NULLS was ignored](a-clause-of-a-call-was-ignored.md).
