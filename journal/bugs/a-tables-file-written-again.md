# A table's file that was written again was not seen to have changed

**How it showed.** One value in a file was corrected, and the file was added to its Delta or Iceberg table again, under the same name and with the same size. `sync` said that it was in step, and an embedded query gave the old answer.

**Found by.** A tester of the clients.

**Cause.** The version of a table's file was its size, with its deleted rows.

**Fix.** It also has the time that Delta's log gives the file, or the snapshot that added it to Iceberg's table. Versions that were recorded without that are compared without it, [as for plain files](l27-a-change-of-the-same-size-and-time.md).

**Test.** `test_a_tables_file_that_is_written_again_*` in tests/defects/test_lake.py.

**Cost.** A file that leaves its table and is added again unchanged counts as a change. An earlier release's `sync` takes every file that this one loaded for changed. The embedded cluster loads its copy of a table once more.

**Who tried to break it.** A second engineer, who did not write it, reran the case, and synced tables that the code before had loaded, through appends, merged manifests, a compacted log, a checkpoint and a Delta restore. No file was taken for changed or loaded twice.
