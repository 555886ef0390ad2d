# A window with IGNORE NULLS went on after its cancel

**How it showed.** `LEAD(x) IGNORE NULLS` over a million NULLs kept a core of the coordinator busy for a minute after it was cancelled.

**Found by.** The engineer who tried to break [the fix to that clause](a-clause-of-a-call-was-ignored.md).

**Cause.** Each row searches the rest of its partition, and the rows that waited for its end are all evaluated in one call. Only aggregates checked for a cancel there.

**Fix.** These functions check before each row (`physical/interrupt.rs`).

**Test.** `test_a_window_that_ignores_nulls_*` in `tests/defects/test_runaways.py`.

**Cost.** None. The search itself [was mended later](windows-that-were-quadratic.md), so the test asks for the answer.

**Who tried to break it.** A tester who did not write it compared some 60 such windows with DuckDB, and all were equal. A LEAD by two, a LAST_VALUE and a partitioned NTH_VALUE over a million NULLs each left no node busy after a cancel.
