# Copies that the optimizer made of a long expression took all memory

**How it showed.** `WHERE x IN (..)` with 150,000 values over a `UNION ALL` of 60 branches aborted a coordinator with `--memory=512` at a hard limit of 4 GiB, in some 4 s.
So did nine nested `BETWEEN`s around a list of 20,000. Any reader could send these.

**Found by.** A tester of [the limit on a plan's terms](more-copies-of-what-is-named.md). Nesting 42 kinds of expression in themselves, and passing each through 24 CTEs, then found
more: a filter carried across a hundred keys of a join, or moved through layers of `COALESCE`, `BETWEEN` or `year(..) = ..`; and a nested subject of `IN (y, 1, 2)`, `IN (SELECT ..)` or `> ALL`.

**Cause.** `sql/bulk.rs` counted each expression once, and rewrites then copied it. And its limit of a million terms, at 1 to 2 KB each, was the same on any node.

**Fix.** The copies that a query cannot do without are counted beforehand, subqueries and all. Those that only save time, which are all the moves of a filter, come out of an allowance of
65,536 terms a pass. Once it is spent, a condition stays where it is, so the query is still answered. A year becomes a range only of a short expression.
The limit follows the coordinator's memory, and a large plan asks whether that memory is free. Long statements that come together are planned in turn, within a quarter of it.

**Test.** `test_no_copies_that_the_optimizer_makes_*` in `tests/defects/test_sharing.py`. `test_a_condition_is_not_moved_*`, `test_what_must_be_copied_*` and `test_long_lists_*` in `test_memory.py`.

**Cost.** A long list over many branches rules out none of their segments. A coordinator of under 4 GiB refuses plans of over one term for each 4 KiB, or 205,000, as `too_large`.
A statement of over 128 KiB has no first line until it is planned.

**Who tried to break it.** A tester who did not write it sent some 50 large statements. None of 29 that were also sent to the earlier build was newly `too_large`. But `CORR` of a list of 150,000 values still aborted the coordinator. And a long list that stays above a union no longer guarded the division or cast after it, so that query failed.
Another sent lists of up to 90,000 values together to a coordinator of 512 MiB, after twelve more whose clients left at once. All were answered within 3 s, a short query in 0.3 s, and the peak was 407 MiB.
