# I03: small groups took the allowance from large ones under HAVING

**How it showed.** Large lanes that passed `HAVING AVG(price) > 501` covered 52% to 55% beside a tail of small lanes.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Noisy small groups lay on both sides of the threshold, which made the ratio of crowds 1.

**Fix.** That of [I02](i02-winners-of-window-partitions.md): a group is doubted by its own lead over the threshold.

**Test.** In `tests/defects/test_intervals.py`: `test_I03_*`.

**Cost.** As for I02.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. Large groups that passed a filter held.
