# S05: estimates showed the groups that a view's HAVING hides

**How it showed.** A view of groups of five or more showed a group of four, and its pay, while it ran.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** One sampled row stands for many, and so passed the HAVING.

**Fix.** Such a view is run exactly, as for [S03](s03-bound-is-hidden-maximum.md).

**Test.** `test_S05_*` in `tests/defects/test_security.py`.

**Cost.** As for S03.

**Who tried to break it.** A second engineer, who did not write it, read such a view under sums, windows, joins and subqueries, with three seeds, and asked for its bounds over PostgreSQL. No estimate came.
