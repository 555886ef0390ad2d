# S02: an error quoted a row that a view hides

**How it showed.** A reader's failed cast quoted any row of a closed table, through a view that filters by LIKE, a join or a
subquery.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A view was a plain subquery, so the optimisers moved the reader's conditions in front of the view's.

**Fix.** A view that names something closed to its reader is planned behind a barrier (`plan/sql/barrier`). The query is
optimised with a table in the view's place, and the view by itself, so no rule can move anything between them. In the
physical plan the barrier is an opaque step. Taking values out of errors would not have been enough, since a failure itself
tells of a row. But the view's own expressions can fail too, so such a query's error gives only its code.

**Test.** `test_S02_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** Speed, for such readers only: their conditions rule out no segments behind the view, and a join to it is never
aligned. Their errors say less.

**Who tried to break it.** A second engineer, who did not write it, ran 25 probes through 13 views after the optimiser was rewritten, and failing views by
export, INSERT and CREATE TABLE AS. No error quoted a hidden row, but two other ways out were found and fixed: `bug-order-by-reached-hidden-columns.md`
and `bug-masked-values-in-arrow.md`.
