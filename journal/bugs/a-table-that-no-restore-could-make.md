# A backup held a table that no restore could make

**How it showed.** After `CREATE TABLE events (day VARCHAR, ..) WITH (time_column = day)`, every backup succeeded, and its restore stopped at that table, before the later ones and all views.
So did one after a table had been given a name of 70,000 characters.

**Found by.** A tester of the operator's tools.

**Cause.** A restore makes each table by a load. A load refuses such a time column, and has the name in its URL. `CREATE TABLE` checked neither.

**Fix.** The catalog refuses both, by the rules that a load uses. Such a table that exists already is restored with no time column, and a warning, or under a shortened name.

**Test.** `test_no_table_is_made_that_a_restore_could_not_make` and `test_such_a_table_of_an_earlier_release_is_restored` in `tests/defects/test_operations.py`.

**Cost.** Those refusals. A new name has at most 4,096 bytes.

**Who tried to break it.** A second engineer, who did not write it, was refused such names and time columns by `CREATE TABLE AS` and `RENAME TO` too, restored a name
of 4,096 bytes, and upgraded and restored a cluster that had such tables. But a shard key with a name of 70,000 characters still stopped a restore. And a table with
a name of 5,000 bytes now comes back under a shortened one, so a view of it is left out, with a warning.
A table whose shard key or time column has such a name is now restored without it, with a warning: `test_a_table_whose_key_has_a_very_long_name_is_restored`.
Another, who did not write that, restored keys and time columns with names of 4,096, 4,097 and 70,000 bytes. Every table came back.
