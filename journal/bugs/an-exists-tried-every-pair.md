# An EXISTS with a comparison tried every pair

**Found by.** A model tester of SQL (W43), who kept only [the shape of two queries](two-finds-that-came-late.md).

**How it showed.** Of 30 queries of that shape on 60,000 rows, those were slow that had a further comparison, as in `NOT EXISTS (.. WHERE u.k = t.k AND u.v > t.v)`, on a key of few values.
That the two had one is inferred.

**Cause.** Both paths tested all of a key's pairs, though one that passes is enough.

**Fix.** On the exact-only path, a subquery under one comparison becomes each key's least or greatest value (`sql/duplicates.rs`). With estimates, a row stops at its first partner
that passes, under any condition (`Repeats::search` in `execute/join.rs`).

Under two comparisons, or one that computes, the pairs that are tried are counted. After 16 million for one frame a query gives up its estimates. After 134 million on a node, and 128 for each of its rows,
the next attempt sorts both sides together, and keeps a running extreme (`sql/sweep.rs`).

**Test.** `test_W43_*` and `test_an_exists_with_a_comparison_*` in `tests/defects/test_hot_keys.py`, with 200,000 rows of one key.

**Cost.** One more grouping on the exact-only path, even where no key repeats. A query that comes to sort has lost a second or two, and its estimates.

**What is left.** Every pair may be tried under three comparisons, two of `<>`, an `OR`, or a value that is computed from both rows.
