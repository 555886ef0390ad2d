# L08: an Iceberg folder loaded the wrong table

**How it showed.** It loaded a table that had been dropped, or a commit that had failed.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The name with the highest leading digits was taken for the newest.

**Fix.** Only names that a commit gives count. If the lowest number, or any that occurs twice, belongs to a table of another UUID,
the user must name the file.

**Test.** `test_L08_` in tests/defects/test_lake.py.

**Cost.** A few more metadata files are read.

**Who tried to break it.** A second engineer, who did not write it, tried a longer second table and a rolled-back snapshot, which held, and copies and compressed metadata, [which did not](bug-iceberg-metadata-that-is-not-current.md).
