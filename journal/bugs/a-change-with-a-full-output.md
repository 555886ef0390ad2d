# A change failed after it had happened, if its output was on a full disk

**How it showed.** `ballpark query 'DROP TABLE t' > /dev/full` dropped the table and failed.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [Only a broken pipe](a-load-with-no-reader.md) was passed over.

**Fix.** No failure to write fails a change, and a warning that cannot be written is no panic.

**Test.** `test_L43_a_change_whose_output_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it ran CREATE, INSERT, DROP, `load`, `undo` and `backup` with both outputs on /dev/full. All exited 0.
