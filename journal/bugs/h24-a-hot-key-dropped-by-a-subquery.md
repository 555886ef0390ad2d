# H24: a subquery dropped a hot key only once its pairs had been listed

**How it showed.** With `b.id IN (SELECT ..)` in the place of [the third table](h24-a-hot-key-dropped-unforeseen.md), a query with estimates had no end in 20 s. Without them it took 0.4 s.

**Found by.** An engineer who tried to break that fix.

**Cause.** Only an inner join was ever made a part of another join's side.

**Fix.** So is a semi or an anti join, under the same conditions (`sieves` in `plan/online/sizes.rs`).

**Test.** `test_a_hot_key_is_not_listed_before_a_subquery_drops_it` in `tests/defects/test_runaways.py`.

**Cost.** Some such queries have another order of joins.

**What is left.** Nothing. The four forms below that had no end [are mended too](h24-four-more-ways-to-drop-a-hot-key.md).

**Who tried to break it.** A tester who did not write it compared 261 random joins of skewed tables under `IN`, `EXISTS` and their negations with DuckDB, with NULLs and further conditions. All agreed. Four such joins covered in 40 runs each, and followed later changes to the subquery's table. `NOT IN`, and a subquery with a join, `DISTINCT` or `HAVING`, drop the hot key in time. With or without estimates there was no end in 7 s if the subquery has one of its own, if it is asked of an expression or of a column that is not unique, or if it is written as a left join and `IS NULL`.
