# Q07: a DELETE removed rows whose condition was NULL

**How it showed.** `DELETE .. WHERE NOT s IN ('a', 'b') OR NOT s IN ('c', 'd')` also removed the rows where `s` was NULL.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion's simplifier merged lists as sets of known values. It also takes `-x` for the complement of `x`.

**Fix.** DataFusion's simplifier sees only constants. `plan/sql/simplify.rs` has the few rewrites that the planners need, and none treats lists as sets. The conditions of a DELETE or an UPDATE are now also asked in their order, so `s <> 'n/a' AND CAST(s AS INT) > 5` no longer fails there.

**Test.** `test_Q07_*` in `tests/defects/test_sql.py`, with siblings in `test_plans.py`.

**Cost.** See [the rules that are trusted](../the-rules-that-are-trusted.md).

**Who tried to break it.** A second engineer, who did not write it,
tried about forty rewrites of NULLs, lists, casts and years by hand, and random conditions, in SELECTs. No NULL was lost, but some [correlated keys](a-correlated-key-that-was-simplified.md) were no longer found.
