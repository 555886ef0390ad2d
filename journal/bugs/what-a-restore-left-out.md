# OA13, OA16: what a restore left out

**How it showed.** A load that had been interrupted at its end counted twice after a restore. A restore that was broken off left a table without its retention, and could never bring the views.

**Found by.** A model tester of the operator's tools.

**Cause.** The note of a load's id is a staging table, which backups left out. A restore could not be resumed.

**Fix.** A backup has each table's notes. A restore keeps a note of its own until it ends, and the same command then carries on past the tables that it has loaded.
Without that note it would take a table that had since been changed for one that needs no restoring.

A model tester then found that a second run put back a retention that an admin had changed (SC03), and closed views over its own tables (SC04).
A retention is set only if a note says that it is still owed, and the table has none. The first closing of views comes before the restore's note, and is not repeated.
A second run also passes over the views that are in already, and a restore of named tables that is refused at its first table drops its notes (tests/defects/test_operators_tools.py).

**Test.** `test_a_long_load_that_was_interrupted_*` and `test_a_restore_that_was_broken_off_*` in tests/defects/test_backups.py.

**Cost.** Two more changes for each restore, and for each table with a retention.
