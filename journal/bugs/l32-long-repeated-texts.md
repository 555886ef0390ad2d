# L32: a sound Parquet file was refused

**How it showed.** A file of 1 MB with repeated texts of 5 KB failed with a batch of over 256 MiB.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Batches were sized by the encoded bytes of a row.

**Fix.** Texts are read as views, which share a dictionary's, and each batch is cut by its decoded bytes before it is converted.

**Test.** `test_L32_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, loaded 600 MB of them as a dictionary type, in a struct, in a list, as binary and in delta encoding. Each was loaded.
