# I02: the winners of window partitions excused each other

**How it showed.** The cheapest carrier of a large lane covered 51% to 59% beside many lanes with one carrier.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The allowance was a ratio of all winners to all losers, pooled over partitions.

**Fix.** A narrow lead is doubted for every kind of pick, in one place (`finish/luck`, `Contest`), by the tail of a truncated
normal. That takes no account of who else won, and goes as far as one over the number of rivals. The ratio of crowds stays as a
second allowance.

**Test.** In `tests/defects/test_intervals.py`: `test_I02_*`, and `other_winners_do_not_excuse_a_narrow_lead`.

**Cost.** A row that only just made a cut has intervals 1.7 to 2.5 times as wide, and needs that many rows squared to be usable.
Clear winners are as they were.

**Who tried to break it.** A second engineer, who did not write it, ran some 3,000 random nested queries that pick, count conditionally
and outer-join, on tables with 30 large lanes and a tail of small ones, against DuckDB. Winners of partitions, by ranks and by `= MIN()
OVER`, held.
