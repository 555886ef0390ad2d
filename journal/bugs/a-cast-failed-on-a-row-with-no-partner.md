# A cast failed on a row that a join would have dropped

**How it showed.** Beside a join of keys that repeat often, `WHERE b.s::INT IN (SELECT ..)` failed with `bad_value` on rows of `b` that have no partner. DuckDB fails on it too, but it had been answered here.

**Found by.** A tester of [the fix that brought it on](h24-four-more-ways-to-drop-a-hot-key.md).

**Cause.** Such a subquery is asked before the join, in case it drops a hot key. No statistic tells whether a text is a number, or whether the key is really hot.

**Fix.** A query that fails with `bad_value` is planned again, with no subquery moved that computes anything. If that is another plan, it is run, exactly (`Typed::cautious`).
Never to move a cast would have brought the hot key's pairs back for texts that are all sound.

**Test.** `test_a_cast_in_a_subquerys_key_*` in `tests/defects/test_waits.py` and `tests/defects/test_remnants.py`.

**Cost.** Such a query has no more estimates, and lists all of a hot key's pairs if it has one. If the bad row does have a partner, the error comes later. A statement that writes is not tried again.

**Who tried to break it.** A second engineer, who did not write it, tried seven such keys on both paths. Casts to numbers and dates, and a square root, were answered. A division by zero
or an overflow on a row with no partner still failed, and so did the cast before `NOT IN`, with estimates. Those failed before the fix too.

After that: a `NOT IN` of something computed above a hot join, which only a query with estimates asks early, leads to the second plan too. `test_the_subject_of_a_not_in_*` in `tests/defects/test_waits.py` shows it.

**What is left.** An overflow or a division by zero led to the second plan too for a while. A tester who did not write it found that a query which truly divides by zero, anywhere, then listed its hot key's pairs and had no end in 10 s.
That is worse, and was undone (`test_a_division_by_zero_is_reported_*`). So those two still fail on a row with no partner. Before `IN`, DuckDB fails too. Before `NOT IN` it answers, which [was mended later](correlated-totals-and-missing-partners.md).
