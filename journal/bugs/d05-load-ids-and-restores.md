# D05: load ids did not outlive a restore

**How it showed.** A job that ran again after a restore loaded its rows a second time.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A backup had no receipts.

**Fix.** It has each table's, and a restore enters them with the rows. A restored
load cannot be undone by its old id.

**Test.** `test_D05_` in tests/defects/test_durability.py.

**Cost.** A backup grows by some 70 bytes a load, and the catalog has a new kind of entry. Backups that were made before have no
receipts.

**Who tried to break it.** A second engineer, who did not write it, repeated plain, replacing and many-part loads after a restore,
which counted once. A kill and an undo parted the ids from the rows (bug-receipts-after-the-rows.md).
