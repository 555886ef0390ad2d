# A shuffled join in small steps is very slow

**How it showed.** In `embedded` on seed 19609, a join of many rows to many with a `max_step` of 1% had read 48% when it was given up after 90 s. Without that field it took about a second.
On two tables of 600,000 rows, such steps took over 70 core-seconds, and the query without them 0.4.
On seed 25111 two joins of many rows to one were given up likewise. Only their record was read.

**Found by.** The checker of promises.

**Cause.** By reading: `max_step` holds back the right side too (`Ripple::right_end`), so both sides stay sampled to the end. An index is kept only of a side that is whole, so every round meets all the earlier rows again.

**Fix.** None, and none was tried. Reading the right side at once would break what `max_step` promises of every input, and keeping an index of a side that still grows is a large change to the join. The answer is right.

**Test.** `test_a_shuffled_join_in_small_steps_*` in `tests/defects/test_remnants.py` is expected to fail.
