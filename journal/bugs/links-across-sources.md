# A link doubled a file, or led into a Delta table

**How it showed.** `load t in/*`, as a shell expands it, loaded a day twice by way of `latest`. A link to a partition of a Delta
table loaded rows that had been overwritten.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** L26 compared files only within one source, and L10 looked only above the path as it was given.

**Fix.** Files are compared across sources too, and a table is also sought above a file's real path.

**Test.** `test_L26_nor_` and `test_L10_nor_` in tests/defects/test_lake.py.

**Cost.** The real path of each local file is looked up.

**Who tried to break it.** A second engineer, who did not write it, tried links to files, `..`, `file://`, a circle, a link named before its folder in a later sync, and a folder of links to a Delta table's files. No link brought rows twice.
