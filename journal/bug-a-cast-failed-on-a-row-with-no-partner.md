# A cast failed on a row that a join would have dropped

**How it showed.** Beside a join of keys that repeat often, `WHERE b.s::INT IN (SELECT ..)` failed with `bad_value` on rows of `b` that have no partner. DuckDB fails on it too, but it had been answered here.

**Found by.** A tester of [the fix that brought it on](bug-h24-four-more-ways-to-drop-a-hot-key.md).

**Cause.** Such a subquery is asked before the join, in case it drops a hot key. No statistic tells whether a text is a number, or whether the key is really hot.

**Fix.** A query that fails with `bad_value` is planned again, with no subquery moved that computes anything. If that is another plan, it is run, exactly (`Typed::cautious`).
Never to move a cast would have brought the hot key's pairs back for texts that are all sound.

**Test.** `test_a_cast_in_a_subquerys_key_*` in `tests/defects/test_waits.py` and `tests/defects/test_remnants.py`.

**Cost.** Such a query has no more estimates, and lists all of a hot key's pairs if it has one. If the bad row does have a partner, the error comes later. A statement that writes is not tried again.

**Who tried to break it.** A second engineer, who did not write it, tried seven such keys on both paths. Casts to numbers and dates, and a square root, were answered. A division by zero
or an overflow on a row with no partner still failed, and so did the cast before `NOT IN`, with estimates. Those failed before the fix too.

After that: those two errors lead to the second plan too, and so does a `NOT IN` of something computed above a hot join, which only a query with estimates asks early. So such a query that fails for good is run twice.
`test_arithmetic_in_a_subquerys_key_*` in `tests/defects/test_waits.py` shows it. Nobody has tried to break that yet.
