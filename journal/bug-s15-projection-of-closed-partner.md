# S15: EXPLAIN named a projection of a closed table

**How it showed.** A reader of one table was served by its projection with a closed partner, whose name and sizes EXPLAIN
showed.

**Cause.** Every plan could use every projection.

**Fix.** A plan uses only the projections whose tables its caller may all read.

**Test.** `test_S15_*` in `tests/defects/test_security.py`.

**Cost.** Such a reader's queries read the table itself, which may be much slower.

**Who tried to break it.** Nobody yet.
