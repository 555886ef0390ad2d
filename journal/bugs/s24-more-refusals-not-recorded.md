# S24: more refusals were not in the history

**How it showed.** A refused COPY, a request for a closed table's schema, and SQL that was too long over PostgreSQL or in an export left no row.

**Found by.** The engineer who tried to break [an earlier fix](s24-refusals-not-recorded.md).

**Cause.** They were refused before the record began.

**Fix.** They are recorded.

**Test.** `test_S24_the_history_has_a_refused_copy_*` in `tests/defects/test_sharing.py`.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, made ten refused requests by HTTP and PostgreSQL. Nine left a row. A cursor that is declared for a DELETE, and so is never run, left none.
