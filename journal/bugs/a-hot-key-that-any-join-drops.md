# A hot key was paired before another join dropped it

**Found by.** Model testers of [the earlier fixes](h24-four-more-ways-to-drop-a-hot-key.md) (W41, W42), and of the first form of this one (AF11).

**How it showed.** A join listed 10¹⁰ pairs of one key, and a later join dropped them all. Each rule that recognised one such shape had another side.

**Cause.** The order was settled from statistics, and none says which value is hot, or which join lacks it.

**Fix.** Pairs are counted as they are listed.

- On the exact-only path, a join that lists over 32 for each row that it takes, and 8 million besides, ends the attempt (`exact/physical/pairs.rs`). The next begins with a full semi-join
  reduction (`sql/reduction.rs`), after which no order of the joins lists a pair in vain. It follows inner, semi, anti and mark joins, and tests of a left join's right side. Up to two comparisons between two tables count too, by [a sort](an-exists-tried-every-pair.md).
- It also follows a key from the optional side of an outer join, if that is NULL in a padded row and a later join drops those. Both sides of a full join lose the keys whose pairs all fail the test above it.
- A query with estimates goes there once a step has dropped 16 million rows more than is allowed for those that it kept and that were read (`execute/waste.rs`).
- A reduction may compute a key for a row that the query drops first. If that fails, the next attempt uses only plain keys. If it lacks memory or disk, the joins run as they are.

**Options that lost.** Counts of hot values in the catalog say nothing of a computed or grouped key. Trying other orders takes as many attempts as there are orders, and none helps
`b LEFT JOIN c .. WHERE c.id IS NULL` with a key that is hot in both.

**Test.** `tests/defects/test_hot_keys.py`, and `test_a_hot_key_that_one_of_two_joins_*` in `test_remnants.py`. With every attempt made to reduce, the random queries, TPC-H, and some 370 random
joins of all kinds equalled DuckDB. Five such queries took 0.1 to 2.5 s, and 0.8 to 7.9 s with ten times the rows and a hundred times the pairs, in a build with little optimisation.

**Cost.** Such a query loses its estimates, and reads each table once for each other one. A query of several joins whose pairs are all wanted pays that too, without estimates. With them it
is left alone, unless the pairs are those of a join's right side. The rules that guess an order stay, since they keep estimates where they guess right.

**What is left.** Pairs that only their own join's inequality drops, or a key made from two tables. To find those of `a.x + b.y = c.z` is the 3SUM problem, for which no way much quicker than trying them is known. With estimates, also those inside a grouped subquery that a join around it drops.
