# D05: load ids did not outlive a restore

**How it showed.** A job that ran again after a restore loaded its rows a second time.

**Cause.** A backup had no receipts.

**Fix.** It has each table's, and a restore enters them just after the rows. A restore that fails in between says so. A restored
load cannot be undone by its old id.

**Test.** `test_D05_` in tests/defects/test_durability.py.

**Cost.** A backup grows by some 70 bytes a load, and the catalog has a new kind of entry. Backups that were made before have no
receipts. A job that runs in the moment between a table's rows and its receipts is not known for a repeat.

**Who tried to break it.** Nobody yet.
