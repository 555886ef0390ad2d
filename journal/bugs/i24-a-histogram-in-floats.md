# I24: a histogram counted in 32-bit floats

**How it showed.** A median of 1, with 50.2% of the rows, was stated as 2.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Millions of equal additions were all rounded the same way.

**Fix.** Buckets count in doubles. Their differences are rounded to floats once, to be sent.

**Test.** In `tests/defects/test_intervals.py`: `test_I24_*`.

**Cost.** A bucket takes twice the memory, and 8 more bytes on the wire. The protocol between nodes has a new number.

**Who tried to break it.** A second engineer, who did not write it, asked for a 90th percentile that a common value only just reaches, alone and with 53 partners for each of a million rows. Every interval held. It was not tried on 16 million rows again.
