# DuckDB crashed while it was a test's reference

**How it showed.** Once, `every_kind_of_select_equals_duckdb` failed because DuckDB did not answer its first FULL JOIN. The kernel logged a segmentation fault inside DuckDB's library.

**Found by.** A run of `make test`.

**Cause.** It is DuckDB's, and was not found. The same query had passed many times, so a race between its threads is likely. Some 9,000 runs of a query like it did not crash.

**Fix.** That test asks DuckDB on one thread. Its queries and comparisons are the same. This is a precaution, and has not been shown to help.

**Test.** None, since the crash could not be repeated.

**Cost.** None. The engine is unchanged.

**Who tried to break it.** A second engineer, who did not write it, did not try to repeat the crash, but checked the test of a RANGE below. It is as strict: its counts
were DuckDB's in 100 runs of 100. In 182 more, DuckDB once gave a wrong number of rows.

**Also.** Now and then DuckDB answers a RANGE over rows with no key wrongly, on one thread as on two. So `test_a_range_that_ends_before_its_row_*` in `tests/defects/test_plans.py` works the counts out itself.
