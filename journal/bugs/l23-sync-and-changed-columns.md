# L23: sync did not notice that a table's columns had changed

**How it showed.** After an Iceberg column was dropped and added again, the table kept the dropped values.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A file's version was its size, though the schema also decides its rows.

**Fix.** The version also covers the ids and names of the fields that the table had. A field that is added later changes nothing.
A column that the source lacks is no longer filled with NULL without `--merge-schema`.

**Test.** `test_L23_` in tests/defects/test_lake.py.

**Cost.** A version has a second part. One that was recorded without it is compared without it.

**Who tried to break it.** A second engineer, who did not write it, swapped nested Iceberg fields, added, dropped and added a
column again, and turned Delta's mapping on between syncs. Each change of rows was noticed, and no other.
