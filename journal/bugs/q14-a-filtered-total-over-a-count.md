# Q14: a filtered total was replaced by the count below it

**How it showed.** 3 for 0, or an internal error.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion's rule that answers aggregates from statistics looked past a filtered one.

**Fix.** DataFusion's rules for physical plans are all off. `exact/physical/arrange.rs` gives each step its own sort and shuffle, and hides from it all that is known of its input. A finished plan that lacks the order, limit or columns that were asked for is an error.

**Test.** `test_Q14_*` in `tests/defects/test_sql.py`.

**Cost.** None: no scan has exact statistics.

**Who tried to break it.** A second engineer, who did not write it,
tried filtered totals over grouped counts. They were DuckDB's.
