# RF02, RF03: rows that the catalog did not list lost their last copies

**Found by.** Model testers of the core.

**How it showed.** A transaction could not commit, or read its own table, after its workers had been replaced or retired one by one. An undo failed after a retiring worker had been away, and after two disks had been replaced since a batch that added and corrected rows.

**Cause.** Repair saw neither a transaction's segments nor those that come and go within one entry. A retiring worker was dismissed without regard to the former, and, if it was away, to the history.

**Fix.** A coordinator keeps up the copies of its own drafts (`transaction/repair`). The history lists passing segments with their tables. A retiring worker stays while it has an uncommitted segment that too few others have,
by an inventory taken since it began to retire. One that is away stays while it may have the last copy of a segment of the history.

**Test.** `*_open_transaction_*`, `*_retiring_worker_*` and `test_RF0[23]_*` in tests/defects/test_one_sick_machine.py.

**Cost.** While a transaction with rows is open, its coordinator asks the workers for their health twice a second. A dead worker with last copies stays listed for as long as the history.
