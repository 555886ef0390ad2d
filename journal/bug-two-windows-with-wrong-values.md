# A median over a RANGE of dates counted months, and a BIT_XOR of NULLs was 0

**How it showed.** `MEDIAN(x) OVER (ORDER BY day RANGE 2 PRECEDING)` looked two months back. A sliding BIT_XOR of a frame with no value was 0, and not NULL. Random windows found both.

**Cause.** A bare offset is turned to days as a call is adapted, and a median took another branch there. DataFusion's BIT_XOR does not count its values.

**Fix.** Every call has its days counted. A BIT_XOR is NULL where a count over its frame is 0.

**Test.** `test_a_percentile_over_a_range_of_dates_counts_days` and `test_the_xor_of_a_frame_of_nulls_is_null` in `tests/defects/test_types.py`.

**Cost.** A count beside each BIT_XOR over a window.

**Who tried to break it.** Nobody yet.
