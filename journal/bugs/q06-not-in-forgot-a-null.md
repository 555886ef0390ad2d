# Q06: NOT IN forgot the NULL of its subquery

**How it showed.** `k IN (1, 2) AND k NOT IN (a grouped subquery with a NULL)` counted 200 for 0.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The subquery's answer was written in as a list, which DataFusion's simplifier subtracted from the other.

**Fix.** DataFusion's simplifier sees only constants. `plan/sql/simplify.rs` has the few rewrites that the planners need, and none treats lists as sets.

**Test.** `test_Q06_*` in `tests/defects/test_sql.py`.

**Cost.** See [the rules that are trusted](../the-rules-that-are-trusted.md).

**Who tried to break it.** A second engineer, who did not write it,
tried NOT IN under NOT, OR and CASE, with NULLs and lists, by hand and in random queries. None differed from DuckDB.
