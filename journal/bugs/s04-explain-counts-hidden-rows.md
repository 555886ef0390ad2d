# S04: EXPLAIN counted the rows that a view hides

**How it showed.** EXPLAIN, EXPLAIN ANALYZE and `rows_read` told how many rows a reader's condition left of the closed table,
which finds a hidden value by bisection.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The reader's conditions ruled out segments, and what was left was reported.

**Fix.** No condition passes a [barrier](s02-error-quotes-hidden-row.md). EXPLAIN shows the view as a table, its inputs
bear its name, their fractions go in twentieths, and only the history of queries is told the rows read.

**Test.** `test_S04_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** Protocol: `rows_read` is 0 for such a query. How long it takes still depends on the hidden rows.

**Who tried to break it.** A second engineer, who did not write it, read EXPLAIN, EXPLAIN ANALYZE, the updates, `/metrics` and `/v1/status` as the reader. No count
of hidden rows was in them.

**The time (W34).** A reader's own conditions run after the view's, so they cannot make the time depend on a hidden value of their choosing. It tells only roughly how much the view itself reads.
Any engine that computes the view from the hidden rows takes such time. Padding would have to be to the largest that the table could ever be, and storing the view's rows is the copy that an admin can already share.
