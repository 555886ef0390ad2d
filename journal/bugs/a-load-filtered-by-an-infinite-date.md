# The filter of a load computed with an infinite date

**How it showed.** `load --where "year(day) > 2000"` kept a row whose day was infinite, which DuckDB leaves out.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The guard of [Q20](q20-infinite-dates.md) is put in only where a stored range reaches infinity, and a file has none.

**Fix.** The filter of a load is always guarded. It compares infinite dates, and fails if it would compute with one.

**Test.** `test_the_filter_of_a_load_does_not_compute_with_an_infinite_date` in `tests/defects/test_types.py`.

**Cost.** One more look at each date that such a filter computes with.

**Who tried to break it.** A second engineer, who did not write it, loaded infinite dates and timestamps under thirteen more filters. Those that
compare kept DuckDB's rows, and those that compute failed.
