# A cancel that came after a batch hit the next statement

**How it showed.** After psycopg's `executemany`, a cancel on the idle connection failed whatever ran next, however much later.

**Found by.** A tester who tried to break [the fix that caused it](a-cancel-outside-the-run.md).

**Cause.** psycopg sends a `Flush` after its last `Sync`, which was taken for the start of an exchange.

**Fix.** A `Flush` between exchanges is passed over.

**Test.** `test_a_cancel_after_a_batch_has_ended_is_forgotten` in `tests/defects/test_edges.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it cancelled an idle connection after each of ten `executemany`s. No later statement failed, where all ten had
without the fix. A cancel of a query that followed a batch was still heeded, and a pipeline with an error in it went on.
