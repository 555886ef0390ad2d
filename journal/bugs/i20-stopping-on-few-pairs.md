# I20: a query stopped on a variance from one or two pairs

**How it showed.** With one partition and `max_step`, the stop covered 91%.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Each of the first updates is a fresh chance of a variance that is far too low, which the factor of 1.05 does not pay
for.

**Fix.** With `n < 32` pairs read over all partitions, an interval may miss only `n / 32` as often. That widens the intervals
themselves, so it also holds for an analyst who stops by eye. In a simulation with a look after every pair, the worst coverage
rose from 89% to 95%.

**Test.** In `tests/defects/test_intervals.py`: `test_I20_*`.

**Cost.** Wider first intervals under `max_step` with fewer than 32 partitions. The rounds that the engine chooses begin with 32
pairs.

**Who tried to break it.** A second engineer, who did not write it, stopped means, a median and a nested share in one partition, at a step of 1/128, with 300 or 400 seeds each. Over 99% held.
