# `CREATE TABLE AS` of long texts failed on small workers

**How it showed.** Copying 500 MB of texts of 1 KB took a worker with `--memory=512` to 570 MiB, and failed with `out_of_memory`. With two workers it failed if a compaction was running.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A scan read 32 MiB of text at a time in each of four streams, and a worker that answers a coordinator holds several copies of that. And an exact query was blamed for a shortage that a build had caused.

**Fix.** A piece is read 8 MiB at a time. While a build has an eighth of the node or more, a query that finds it short makes way and tries again.

**Test.** `test_small_workers_merge_and_copy_a_table_of_long_texts` in `tests/defects`, which also measures the merging of such texts.

**Cost.** Rows with over 64 bytes of text take more reads. On a node that is building without a pause, a query that is too large for it waits, where it used to fail.

**Who tried to break it.** A second engineer, who did not write it, copied 400 MB as 16 columns, as texts of 100 KB and as repeated texts, on two workers of 512 MiB. The peak was 324 MiB.
