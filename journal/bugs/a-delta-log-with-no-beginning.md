# A Delta log that lacked its first commits was loaded

**How it showed.** Only the later rows were loaded, and `sync --follow-deletions` deleted the earlier ones. The table's own reader refuses it.

**Found by.** A tester of the clients.

**Cause.** The kernel asks that the commits have no gap, but not that they begin at 0.

**Fix.** A log with neither its first commit nor a checkpoint is refused.

**Test.** `test_a_delta_log_that_lacks_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, reran the case, and loaded or synced tables that were empty, had a checkpoint at version 0, had a compacted log or had been restored. None of those was refused.
