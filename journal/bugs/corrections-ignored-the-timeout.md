# UPDATE, DELETE and ALTER ignored their timeout

**How it showed.** Under a `statement_timeout` of 1 s, a DELETE ran for 4.3 s and took effect.

**Found by.** The check of the promises.

**Cause.** Only statements that add rows were raced against the limit.

**Fix.** Corrections are too, except while they commit. So `timeout` still means that nothing changed.

**Test.** `test_a_correction_ends_at_its_timeout_*` in `tests/defects/test_runaways.py`.

**Cost.** An admin who has a limit must lift it for a long correction. What one had built is left to the sweep.

**Who tried to break it.** A second tester ran 353 UPDATEs and DELETEs beside INSERTs, with the timeout kept close to their duration. The 151 that timed out
changed nothing, and each of the others took effect once.
