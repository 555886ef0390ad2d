# B01: a repeated load was refused once its altered table had been restored

**How it showed.** A load, a `RENAME COLUMN`, a backup and a restore. The job was then run again under its id, and was refused, though its rows were in.

**Found by.** A tester of [the fix for altered columns](a-repeat-after-altered-columns.md).

**Cause.** A backup had the receipts of the loads, but not the columns in which their digests were taken.

**Fix.** It has both, and a restore gives both to the new table in the same step as its rows.

**Test.** `test_B01_*` in tests/defects/test_durability.py, and `restored_receipts_outlast_*` in the catalog.

**Cost.** `backup.json` has one more field for such a table, and an entry of receipts one more at its end. Earlier releases pass over both. A backup that they made still lacks it.

**Who tried to break it.** A tester who did not write it repeated such a load after 20 restores, in 16 of which the command or a node was killed. It was already in
each time. After a backup of an earlier release it is still refused, and adds nothing.
