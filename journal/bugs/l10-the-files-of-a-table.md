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

**Outside `metadata`.** The files of a table that was made with a `write.metadata.path` still loaded too. Files under a `data` whose names have a UUID, as Iceberg's writers give them,
are now refused if metadata and a manifest lie in that folder's parent, or in one of up to 16 folders beside it. That costs such files a request for each.
`test_the_files_of_an_iceberg_table_are_refused_wherever_*` tests it.

**Outside both.** With `write.data.path` set too, no folder's name told anything, and the files loaded. Now, for files whose names have a number and then a UUID, as most of Iceberg's writers give them, metadata is sought in each
folder above them, and in up to 16 on each of three levels under that. They are refused if it says that they lie in its table's folder or its `write.data.path`, so a plain copy beside a table still loads. That costs such files up to 97
listings for each folder above them, and a read of each table's metadata that is found. `test_the_files_of_an_iceberg_table_are_refused_if_*` tests it.

**What is left.** Metadata that lies further off is not found, since searching every folder under every folder above a file would go through the whole disk or bucket for each load. The files'
bytes are those of a plain copy, which must load. Refusing by what a writer leaves in the footer was not tried: it would refuse such copies too.
The cases `far/elsewhere` and `a/b/c/elsewhere` of `test_the_files_of_an_iceberg_table_are_refused_*` are expected to fail.

**Who tried to break it.** A second engineer, who did not write it, reached a Delta table's files by a link, which loaded them
(bug-links-across-sources.md).
Another, who did not write the search outside `data`, named the files of seven local layouts in six ways each. Five layouts were refused or gave the right rows. The
two that were made with a `write.metadata.path` loaded their deleted rows, even from `data`.
Another, who did not write the search beside `data`, named such a table's folder, its `data`, a pattern and a link, and tried hashed folders. All were refused, and a plain file with a UUID
beside other tables loaded. But with `write.data.path` set too, the files loaded with their deleted rows. And the refusal's advice, to load the table's folder, is refused in turn.
Both are mended. Another then loaded plain files with such names beside a circle of links, a pipe and false metadata, and none was refused but one under a table's `write.data.path`.
The search listed each folder to its end, so one file beside a folder of 300,000 objects took 315 requests in place of 12.
Now a neighbour that begins with a page of its own files is listed no further (`test_a_file_that_is_named_like_icebergs_*`). The folders above the file, and neighbours with very many folders, are still listed whole.
A tester who did not write it counted 16 requests for that file. But with 1,000 manifests listed before metadata that is named `v3.metadata.json`, as Hadoop's catalog names it, the files under `write.data.path` loaded with their deleted rows again.
A folder whose first page has an Avro or a metadata file is now listed whole: `test_a_tables_metadata_is_found_behind_*`.
Another found such files refused behind 999, 1,000 and 2,100 manifests, but **still loaded with their deleted rows** if 1,000 other files come first in `metadata`, such as the `.crc` files that Hadoop writes on a local disk.
After that: a folder is listed whole if any path on its first page has `metadata` or `.avro` in it. The `checksums` case of that test shows it.
A tester who did not write it found three more such layouts refused. With 1,000 `.tmp` files first in a metadata folder called `m`, the deleted rows still load, and no test shows that.
It costs listings wherever a path has that word: in a bucket called `my-metadata`, a neighbour of 20 pages took 21 requests, where it had taken one.
