# L24: an Iceberg partition value was loaded as NULL

**How it showed.** A file with field ids lacked the column that it was partitioned by.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only files without ids were checked.

**Fix.** Each file must have every column for which its own manifest entry has a value. One from before the table had that column
is still read.

**Test.** `test_L24_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, renamed the column first, and tried `--where` on it alone and `--merge-schema`. Each was refused.
