# I16: a key's mean was bounded away from zero like its rows

**How it showed.** A sum of quotients by each key's mean of signed values covered 68%.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The mean was lent its column's least size.

**Fix.** It is bounded as a difference is: by its range alone.

**Test.** In `tests/defects/test_intervals.py`: `test_I16_*`.

**Cost.** Such a quotient has no interval if the range of the column includes zero.

**Who tried to break it.** A second engineer, who did not write it, tried 15 other functions of a key's mean or sum, of floats, integers and decimals, with and without a filter against zero. Each covered, or had no interval.
