# I05: a nested query stopped while an aggregate had no estimate

**How it showed.** With `ROLLUP` or a subquery, it stopped with a NULL where the exact answer has a sum.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The outer query left every NULL out of its error.

**Fix.** It leaves out only those that are sure to stay, by the presence of [I01](i01-a-conditional-count-of-groups.md).

**Test.** In `tests/defects/test_intervals.py`: `test_I05_*`, two.

**Cost.** A nested query with a NULL that only all the data can confirm runs to the exact answer, as a plain one does.

**Who tried to break it.** A second engineer, who did not write it, asked 15 other nested queries with a NULL that may yet be a value: under LAG, windows, CASE, GREATEST, outer joins and subqueries. None stopped on one.
