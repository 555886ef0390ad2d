# A Delta partition of NULLs took its value from a file

**How it showed.** The log said NULL, the file had a column of that name with 9 in it, and 9 was loaded.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A NULL partition value was left out, so it was never compared with the file's.

**Fix.** It is compared like any other, and a file that differs is refused.

**Test.** `test_a_delta_partition_of_nulls_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it loaded partitions of NULL texts, numbers and dates, and of the empty text. The rows were those that
deltalake reads.
