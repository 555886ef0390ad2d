# A CTE on disk changed the type of its texts

**How it showed.** TPC-DS query 4 failed at scale 0.5 with "Invalid comparison operation: Utf8View == Utf8". 255d56e had answered it.

**Found by.** A run of TPC-DS.

**Cause.** A part that is run once goes to disk if it is large, where every text is a view. The plan around it still had the type of a constant text.

**Fix.** Its rows are given their own types again as they are read.

**Test.** `test_a_cte_that_outgrows_memory_keeps_the_types_of_its_texts` in `tests/defects/test_plans.py`.

**Cost.** A copy of such texts, a batch at a time.

**Who tried to break it.** A third engineer, who did not write it, ran TPC-DS at scale 0.5, where query 4 fails at 490106c. All 99 equalled DuckDB, as did TPC-H
at 0.2. So did three large CTEs with constant texts, NULLs, durations and decimals, under joins, unions and IN.
