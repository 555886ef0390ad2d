# `> ALL` of a large subquery took very long

**How it showed.** `v > ALL (SELECT ..)` of 300,000 rows by 280,000 had no end in 40 s.

**Found by.** An engineer who tried to break the fixes of runaway queries.

**Cause.** It became an `EXISTS` with no key, which compares every pair.

**Fix.** The subquery is first reduced to the rows that decide: its extreme value, and a NULL if it has one (`deciding_rows` in `plan/sql/unknowns.rs`). So it is for
`ANY`, and for every comparison. That takes two numbers, two texts or two times, since a cast between those kinds may change their order.

**Test.** In `tests/defects/test_waits.py`: `test_a_comparison_with_all_*`. `test_the_extremes_of_a_subquery_*` compares the answers with DuckDB's, with NULLs, NaN and no rows.

**Cost.** None.

**Who tried to break it.** A tester who did not write it compared some 900 random comparisons with `ALL` and `ANY` with DuckDB, over numbers, texts and times, with NULLs, NaN,
both zeros, duplicates and no rows. All agreed. About as many more were refused, as they had been before.
