# I22: the key that broke a tie earned no allowance

**How it showed.** The top 3 by `COUNT(DISTINCT mode), AVG(price)` covered 55%, and so did those by an estimated text.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Which keys leave ties was guessed from their kind, and only numbers counted.

**Fix.** For each row, the next key counts if a loser has the same value of this one. A key that is no number counts as having no
lead.

**Test.** In `tests/defects/test_intervals.py`: `test_I22_*`, two.

**Cost.** None beyond that of [I02](i02-winners-of-window-partitions.md).

**Who tried to break it.** A second engineer, who did not write it, broke ties after 10 other kinds of first key, by OFFSET and `max_rows`, in an outer query and in ROW_NUMBER, over 100 equal lanes. All covered 97% or more.
