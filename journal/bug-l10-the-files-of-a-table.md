# L10: the files of a table were loaded as plain files

**How it showed.** A Hudi table with plain partition folders, and Iceberg's hashed layout, loaded old versions of rows.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A table's root was sought only in the nearest folder with no `=` in its name.

**Fix.** Every folder above a file is looked at.

**Test.** `test_L10_` in tests/defects/test_lake.py.

**Cost.** Two more requests to a store for each folder above the files.

**Outside `data`.** An Iceberg table was sought only above a folder called `data`, so files under another `write.data.path` still loaded, with deleted rows. Now any folder above
a file is a table's if a metadata file and a manifest lie right in its `metadata`. That costs a third request for each folder, and plain files that were put inside a table's folder
need `--format`. `test_the_files_of_an_iceberg_table_*` and `test_plain_files_load_beside_*` in `tests/defects/test_remnants.py` test it.

**What is left.** Files that a table keeps outside its own folder altogether still load as plain files if a pattern names them. No folder above them leads to the table, and
their bytes are those of a plain copy, which must load. Refusing by what a writer leaves in the footer was not tried: it would refuse such copies too.
The case `elsewhere` of that first test is expected to fail.

**Who tried to break it.** A second engineer, who did not write it, reached a Delta table's files by a link, which loaded them
(bug-links-across-sources.md).
Another, who did not write the search outside `data`, named the files of seven local layouts in six ways each. Five layouts were refused or gave the right rows. The
two that were made with a `write.metadata.path` loaded their deleted rows, even from `data`.
