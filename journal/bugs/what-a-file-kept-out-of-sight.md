# What a file kept out of sight (W07, W08, W17, FC08)

**How it showed.** An index of years was not loaded from pandas' Parquet. 1234567.89 became 1234567.9 in a `FLOAT`. One partition of a Spark sink gave its uncommitted files, and a table's file loaded as a plain one if its log was closed.

**Found by.** A model tester of files. The W ids were admitted by the documents.

**Cause.** pandas keeps an evenly spaced index only in the metadata. Only a float's whole part was guarded. A sink's log was looked for only under the source, and a closed log counted only beside a UUID.

**Fix.** A named range index is a column. A number of up to six places must read back from a `FLOAT` as it was written, unless `--type` names the column. A sink is looked for above the partitions. A closed log counts if its folder's listing shows it.

**Test.** Those with these ids in tests/defects/test_odd_files.py, and `test_N16_a_float_column_*` in test_logical_types.py.

**Cost.** Files with such an index need `--merge-schema` or `--skip` for a table that lacks it. One more listing for a source that is a partition.

After that: `INSERT` and `UPDATE` follow the same rule, and change no whole number in a `DOUBLE`, as 9007199254740993 was (`test_N16_insert_*`, `test_W08_*`). The rule of six places was then [taken back](a-float-refused-a-longitude.md).

**What is left.** A fraction is rounded into a `FLOAT`. That is what the type means in PostgreSQL and DuckDB, and refusing `1.0 / 3` would refuse ordinary statements. An earlier release's bare `NUMERIC` is stored just as a declared `DECIMAL(18, 3)` is.
A file with no marks that lies outside its table's folder, or of whose folder the user may see nothing, [gives the same answers as a plain one](../telling-a-tables-files.md) to every request.
