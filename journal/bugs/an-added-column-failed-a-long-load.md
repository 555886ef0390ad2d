# N36: an `ADD COLUMN` failed a long or a replacing load

**Found by.** A model that listed the promises, from [the design of column maps](../column-maps.md).

**How it showed.** A load in parts failed with `table_changed` at its first part after the `ALTER TABLE`. So did a replacement that was deleting its rows at that moment.

**Cause.** Each part took its columns from the real table, and the staging table had those of the first. A replacement was not planned again, as a statement is.

**Fix.** Every part has the staging table's columns, if the real table has only gained some since. Its rows get the defaults when they are published. A replacement begins again on the wider table.

**Test.** `test_N36_*` in tests/defects/test_long_writers.py.

**Cost.** None.

**Left.** A long load that itself adds columns [still fails](kj04-a-widening-load-failed-beside-a-new-column.md) if somebody adds another meanwhile. Its new columns have no ids until it ends, so it is matched to its table by their places. It changes nothing.
