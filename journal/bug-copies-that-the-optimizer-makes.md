# Copies that the optimizer makes of a long expression take all memory (open)

**How it showed.** `WHERE x IN (..)` with 150,000 values over a `UNION ALL` of 60 branches aborted a coordinator with `--memory=512` at a hard limit of 4 GiB, in some 4 s. Over one table it took 425 MiB.
So did nine nested `BETWEEN`s around a list of 20,000. Any reader can send these, and `490106c` ends the same way.

**Found by.** A tester of [the limit on a plan's terms](bug-more-copies-of-what-is-named.md).

**Cause.** `sql/bulk.rs` counts a filter once, though it is later pushed into each branch. It counts the subject of a `BETWEEN` once, though that becomes two comparisons.

**What is left.** Both, for want of time.

**Test.** `test_no_copies_that_the_optimizer_makes_*` in `tests/defects/test_sharing.py` is expected to fail.
