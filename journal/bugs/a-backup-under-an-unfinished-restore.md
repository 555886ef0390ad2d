# OF10: a backup removed what an unfinished restore had yet to read

**Found by.** A model tester of the operator's tools.

**How it showed.** A table was dropped by mistake, and its restore was broken off. The regular backup into the same folder then removed the table's only copy.

**Cause.** A backup gave way to a restore only while that held the folder's lock.

**Fix.** The note that a restore leaves in the cluster names its backup. A backup that would replace that one is refused, and says how to finish the restore or give it up.

**Test.** `test_OF10_*` in tests/defects/test_operators_tools.py.

**Cost.** A restore that is abandoned stops backups into its folder until its note is dropped.
