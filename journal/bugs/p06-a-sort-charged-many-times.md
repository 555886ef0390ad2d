# P06: a sort was charged for its texts hundreds of times

**How it showed.** A self-join on a text ended with `out_of_memory` in a sort, now and then, though it mostly ran. With no fault at all, one that also lengthens the text failed in 4 runs of 6, asking for 100 MB
to sort 1 MB. So did a sort of 3,000 rows with a budget of 8 MiB, every time.

**Found by.** A tester of crowded workers saw it once. That this was its cause is likely, but its log was not kept.

**Cause.** DataFusion sorts up to a megabyte at once, cuts that into batches, and counts all the texts once for each batch. A query that may make long texts has batches of few rows, and
each attempt that lacked memory made them smaller still. Whether a large sort failed depended on how many rows were left after its last spill.

**Fix.** The fewer rows a batch has, the less is sorted at once, so that the count stays within what every operator is granted.

**Test.** `test_P06_a_sort_*` in `tests/defects/test_waits.py`. The self-join then ran in 2 runs of 2.

**Cost.** Such sorts merge more runs. No difference was seen beyond the noise of a busy machine.

**Who tried to break it.** A tester who did not write it ran ten sorts, windows and self-joins over lengthened texts, of 3,000 and 30,000 rows, with budgets of 8 and 32 MiB.
All agreed with DuckDB, about as fast as before. They passed before the fix too, so this shows only that it did no harm.

A second engineer, who did not write it, ran the test's sort and eight more on two workers, with up to 60,000 rows and texts of up to 12 KB. All agreed with DuckDB.
