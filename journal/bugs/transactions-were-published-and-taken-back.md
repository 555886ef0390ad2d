# Transactions published each change at once, and tried to take it back

**Found by.** Model testers of the records against the promises, and of the clients (RA02, RA03, RA04, RA08, RA12, CA11, CA13, CA21, CA37, RB14). W63 was a known issue.

**How it showed.** `BEGIN; DROP TABLE IF EXISTS t; ROLLBACK` dropped a table that another client had just loaded. The INSERT of `INSERT; DELETE` stayed if the DELETE was stopped.
A `CREATE TABLE AS` that was rolled back left its grants. A table stayed for good if its connection ended in an outage, or its coordinator was lost. A GRANT with its verb in quotes ran in READ ONLY.

**Cause.** A rollback was a repair, which could fail or take too much. And what a statement would do was judged from its text and from one plan, while another plan ran.

**Fix.** A transaction's tables, rows, views and grants wait in a draft in its coordinator's memory (`cluster/transaction`). Its statements read the newest snapshot with that laid over it.
The commit is one entry of the catalog, whose parts are all checked again. A change that must end its batch goes into the same entry. If only a Flush follows it, its rows are counted, and it is made at the Sync. The plan that runs is the one that is judged.

Staging tables, as long loads have, were the other way. They would be repaired and compacted, but others can list them, and a lost coordinator would leave them behind.

**Test.** tests/defects/test_transactions.py. Four tests in test_lake.py had others change an uncommitted table, and demanded "not rolled back". They demand that others cannot
see it, that the rollback succeeds, and that what others have made stays.

**Cost.** The catalog's format is 16. A new table in a transaction takes one more entry, for its id. Copies of uncommitted rows are mended only at the commit, which fails if all are lost.
The files of a rollback stay until the sweep. Only the projections of a batch's first table are refreshed with its commit; those of others catch up afterwards.
A batch fails whole if its table is renamed before it ends. A DELETE that is answered before its Sync examines its rows twice, and fails if their number has changed. No statement may follow it.

**What the fix broke.** A model tester of it found that a batch whose INSERT had no rows wrote an entry with no parts, which made no version, so the log could never be read
past it (TC01). Every entry makes a version, and no such entry is written. `test_a_batch_whose_insert_finds_no_rows_commits` shows it.
A copy could commit after a REVOKE of its source (TC07), and a view after an ALTER had changed its meaning (TC08). The commit checks both: `test_no_copy_commits_*`.
The sweep can take a draft's files while its coordinator is silent (TC06). The commit then fails, and changes nothing. That is open.
