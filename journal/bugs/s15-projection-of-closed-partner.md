# S15: EXPLAIN named a projection of a closed table

**How it showed.** A reader of one table was served by its projection with a closed partner, whose name and sizes EXPLAIN
showed.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Every plan could use every projection.

**Fix.** A plan uses only the projections whose tables its caller may all read.

**Test.** `test_S15_*` in `tests/defects/test_security.py`.

**Cost.** Such a reader's queries read the table itself, which may be much slower.

**Who tried to break it.** A second engineer, who did not write it, looked for the projection in the plans and updates of three queries, one through a view of the partner, over all three protocols,
and in the status and the metrics. It was in none.
