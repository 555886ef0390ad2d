# Q10: a correlated total lost its row

**How it showed.** Under DISTINCT or another aggregate, a correlated `COUNT(*)` was NULL for 0 where nothing matched.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion restores that row only for the topmost aggregate.

**Fix.** Such a subquery is refused, like the other correlated ones that are no join.

**Test.** `test_Q10_*` in `tests/defects/test_sql.py`.

**Cost.** It is refused also where every key has a partner.

**Who tried to break it.** A second engineer, who did not write it,
tried correlated totals with many spellings of their key, and found [a wrong answer](a-correlated-key-that-was-simplified.md).
