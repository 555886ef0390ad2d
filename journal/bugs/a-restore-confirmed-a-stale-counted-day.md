# A restore confirmed a day that its table no longer had (KC01)

**Found by.** A model tester of the operator's tools.

**How it showed.** A table with a retention of 30 days was given monthly rows of earlier years by `load --replace`, and was backed up at once. The original held its count at the first gap, and kept all 20 rows. The restored table deleted 18 of them within seconds.

**Promise.** A restore brings back a table as it was, and a retention is held at every long gap that no admin has confirmed.

**Cause.** `BackedUpTable::of` in crates/write/src/backup.rs records the counted day of the last pass, which may be five seconds older than the rows. `restore_retention` sends it as `newest_day`, and that confirms every gap before it.

**Test.** `test_KC01_*` in tests/defects/test_upkeep_and_restores.py. Its control waits for a pass before the backup.

**Open.**
