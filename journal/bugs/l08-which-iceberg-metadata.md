# L08: an Iceberg folder loaded the wrong table

**How it showed.** It loaded a table that had been dropped, or a commit that had failed.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The name with the highest leading digits was taken for the newest.

**Fix.** Only names that a commit gives count. If the lowest number, or any that occurs twice, belongs to a table of another UUID,
the user must name the file.

**Test.** `test_L08_` in tests/defects/test_lake.py.

**Cost.** A few more metadata files are read.

**What is left.** A last commit that failed is passed over only under Hadoop's catalog. Every other writes `00003-UUID.metadata.json` first and then moves its own pointer, so the folder is byte for byte what it
would be after a success, and no reader of the folder can tell. Refusing all such folders was weighed and not tried: it would end loads by folder for nearly every table. The load says which file it took.
`test_an_iceberg_folder_is_not_loaded_as_a_commit_*` in tests/defects/test_remnants.py is expected to fail.

**Who tried to break it.** A second engineer, who did not write it, tried a longer second table and a rolled-back snapshot, which held, and copies and compressed metadata, [which did not](iceberg-metadata-that-is-not-current.md).
