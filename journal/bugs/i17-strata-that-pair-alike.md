# I17: all the strata of a partition paired their slices alike

**How it showed.** With one partition, long keys and `max_step`, the first interval covered 86%.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Each stratum only masked one shared order, so its pairs lay at the same distance. Where neighbours are alike, all
differences were small together.

**Fix.** Each stratum has a permutation of its own, of multiplications and shifts.

**Test.** In `tests/defects/test_intervals.py`: `test_I17_*`. `rounds_read_every_row_once` checks the permutation against its
inverse.

**Cost.** A seed draws other rows than it did, so the protocol between nodes has a new number.

**Who tried to break it.** A second engineer, who did not write it, tried three other tables of long keys in one partition, with values that repeat at powers of two. Of 500 first intervals on each, 499 or more held.
