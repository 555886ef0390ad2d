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
`test_W34_*` in `test_sharing.py` shows it, and is expected to fail: the same one row took 0.009 s beside one hidden row, and 1.3 s beside five million.

No fix leaves views usable. Take two tables that give a view the same rows, one with a single hidden row and one with *n*.

1. A view's condition is any expression, so a query that computes it must look at each hidden row: one that it skipped could have passed. Its time grows with *n*.
2. To hide *n*, the small table's query must take as long as the large one's, for every *n*. So every query of every such view must last as long as the largest table that could be loaded would need. Padding to less, such as the next power of two, still tells the size.
3. Otherwise the view's rows must be computed when the table changes, and stored. That cannot be done for a view with `now()` in it. For the others it is the copy that an admin can already share.
