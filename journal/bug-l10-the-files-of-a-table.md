# L10: the files of a table were loaded as plain files

**How it showed.** A Hudi table with plain partition folders, and Iceberg's hashed layout, loaded old versions of rows.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A table's root was sought only in the nearest folder with no `=` in its name.

**Fix.** Every folder above a file is looked at.

**Test.** `test_L10_` in tests/defects/test_lake.py.

**Cost.** Two more requests to a store for each folder above the files.

**What is left.** An Iceberg table is sought only above a folder called `data`. Files that it keeps elsewhere, as under `write.data.path`, load as plain files if a pattern
names them, with the rows that it has deleted. No fix was tried. Looking beside every folder would find those under the table's own, and nothing in a listing leads to the table from the rest.
`test_the_files_of_an_iceberg_table_*` in `tests/defects/test_remnants.py` is expected to fail.

**Who tried to break it.** A second engineer, who did not write it, reached a Delta table's files by a link, which loaded them
(bug-links-across-sources.md).
