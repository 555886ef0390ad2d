# `status` was green while files of the history were short of copies

**How it showed.** A worker died that held only replaced rows. Until it counted as away, `status` said that every segment had all its copies.

**Found by.** An engineer who tried to break [the repair of such files](history-that-was-not-repaired.md).

**Cause.** Such a file was counted only if a copy of it had been planned.

**Fix.** It is counted whenever it is short, unless it is lost for good.

**Test.** `test_status_counts_the_files_of_the_history_*` in tests/defects/test_operations.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it replaced a table on nine clusters, some with one copy or one host, and killed, emptied, added or
retired a worker in five. Files were counted as short while the worker was dead, none was 5 s after it returned or any other change, and every undo brought the
rows back.
