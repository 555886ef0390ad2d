# A restore confirmed a day that its table had no rows for

**Found by.** A model tester of the operator's tools.

**How it showed.** A backup just after a `load --replace` had the retention's old counted day. The restored table then lost 18 of the 20 rows that the original held (KC01).

**Cause.** Confirming a day confirms the last one up to it that has rows, however far back.

**Fix.** The restore confirms it only if that one is within the table's `max_gap`. Otherwise the count begins anew, as the original's does. This covers the backups that exist.

**Test.** tests/defects/test_pruning.py.

**Cost.** One query of each restored table that has a counted day.
