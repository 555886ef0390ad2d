# Loads that erased what they were not asked to

Found by a model that tried the product as an analyst would, and by model testers of the writes and of the core.

| How it showed | Cause | Fix |
|---|---|---|
| JU05: an upsert of two columns was told to give `--merge-schema`, which erased the others. | It got the advice that is meant for an append. | It is told that the flag erases them, and to use `UPDATE .. FROM` or `MERGE`. |
| `--replace` with a file that had only a header emptied the table. So did `sync --follow-deletions`. | Nothing told a failed export from an empty source. | The command refuses it if the table has rows, and names `TRUNCATE`. An empty Delta or Iceberg table is still followed. |
| KA06: an older file's rows won in an upsert. | Files that were named one by one kept the order given, against the manual. | They are sorted by name, unless one is a pipe. |

**Tests.** Those of these ids, and tests/defects/test_unasked_erasures.py. Five tests emptied a table by such a file to set something else up, and keep their checks.
Two of test_sync.py (`FA49`, `the_record_of_files`) now use an empty Delta table. Three use `--replace-where TRUE`: `D18` of test_durability.py, `replaced_rows_come_back` of
test_writes.py, and `a_retiring_worker_that_is_away` of test_one_sick_machine.py.

**Cost.** A job that empties a table by an empty file must use `TRUNCATE`, or `--replace-where TRUE`.
