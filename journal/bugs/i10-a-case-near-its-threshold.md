# I10: a CASE stopped on the wrong branch

**How it showed.** Near its threshold one run in 15 stopped, and half of those missed.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A test was sure once it cleared one half-width. Near the threshold only luck does that, and stopping picks just those
runs. The rule that a divisor be known to a quarter picked likewise.

**Fix.** A test is sure at 2.5 half-widths, or when what has been counted settles it. Until then the interval spans both branches,
and that of `ABS` is as wide as that of its argument. A divisor that only just meets its rule widens the interval, by up to three
times.

**Test.** In `tests/defects/test_intervals.py`: `test_I10_*`, and `test_a_quotient_whose_divisor_is_only_just_known_covers`.
`no_interval_is_stated_where_the_shape_of_the_function_is_in_doubt` took a test for sure at 1.9 half-widths. It now expects no
interval there, the same interval as before at 2.6, and one that spans both branches where each has a value.

**Cost.** A CASE whose test is between 1 and 2.5 half-widths clear is usable later. A quotient is wider while its
divisor is not known to an eighth. Ending that allowance at about 18% covered only 94% of the runs that stated an interval.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. A CASE with two values held. One whose other
branch is NULL did not: [a NULLIF that is only just sure](a-nullif-that-is-only-just-sure.md).
