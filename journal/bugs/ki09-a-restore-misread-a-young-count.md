# KI09: a restore deleted rows that a young count held

**Found by.** A model tester of the operator's tools.

**How it showed.** A table's retention had a count that was young and held. Older, monthly rows were loaded, and a backup followed at once. The original kept its 38 rows, and the restored table deleted 33 of them. Another table with a young count was replaced by rows beyond a gap, and backed up at once. The original was held, and the restored one deleted its older days. With no race, it also does so if those rows come after the restore of an emptied table.

**Promise.** A table from a backup has its retention's count as saved (docs/versions.md). Nothing is deleted until a count is established or confirmed, and a gap stays held if the rows before it are deleted (docs/changing.md).

**Cause.** `BackedUpTable::of` in crates/write/src/backup.rs saves a count only as a day to confirm. For a young one that is held, it is the day before the count began, on the ground that no row precedes that. Rows that came since the last pass do, and [the check for a stale day](a-restore-confirmed-a-stale-day.md) lets them through. A young one that is not held yet is not saved at all.

**Fix.** A count that is not established is saved as `unconfirmed_day`. A restore sets it only if no row precedes it, where it can only hold the count back. Otherwise the count begins anew, as the original's does.

**Cost.** An optional field in `backup.json`.

**Test.** `KI09` in tests/defects/test_operators_again.py. Its controls let a pass of the retention come before the backup.
