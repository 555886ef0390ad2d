# H24: four more ways to drop a hot key came after its pairs

**How it showed.** A join listed 2 x 10^10 pairs of one key, and then dropped them all: by a subquery that has one of its own, by an `IN` of an expression or of a column
that is not unique, or by a left join and `IS NULL`.

**Found by.** A tester who was trying to break [the fix before](h24-a-hot-key-dropped-by-a-subquery.md).

**Cause.** With estimates, only a plain subquery on a unique column was made a part of the join's side. The exact-only path never moved a semi, anti or left join at all.

**Fix.** Where one key could make a billion pairs, each of those goes to the side that it asks about (`sieves` in `plan/online/sizes.rs`, and `plan/sql/sieves.rs`).
With estimates, an aligned side that is asked by a column of under 1,000 values is left to be folded instead.

**Test.** `test_H24_*` in `tests/defects/test_waits.py`, on both paths. Some 200 random joins of those forms, with NULLs and further conditions, equalled DuckDB.

**Cost.** Such queries have another order of joins, whether or not a key is really hot. Their subquery is asked of rows that have no partner too, as any condition on one table is.

**What was left.** `WHERE b.s::INT IN (SELECT ..)` failed on a row that the join would have dropped. [That is mended](a-cast-failed-on-a-row-with-no-partner.md).

**Who tried to break it.** A tester who did not write it compared some 600 random joins of those forms with DuckDB on both paths, and all agreed. But as first written, the fix
moved a left join, or an `EXISTS` with a further condition, even where that would itself pair a hot key which the inner join drops. Such queries had taken 0.3 s, and had no
end in 15 s. And a cast in the subquery's key then failed on rows that have no partner.

After that attempt: such a one stays where it is if its own keys could make as many pairs. `test_a_join_that_drops_rows_*` in `tests/defects/test_waits.py` shows it.

A tester who did not write it then found that this holds for stored keys only. A left join to a `UNION ALL`, or without estimates to a subquery that computes its key, was
still moved: 0.2 s before the fix, and no end in 20 s with it. The cast still failed.

A second engineer, who did not write it, repeated both of those left joins, with no end in 12 s. A key that is computed in the `ON`, and `NOT EXISTS` with a further
condition, took about a second or less.

After that: whether a left join could pair too many is judged through unions, windows, limits and computed keys, by the columns that they are made of.
`test_a_left_join_to_a_subquery_*` shows it.

A second engineer, who did not write it, had no end in 10 s with a left join to `SELECT DISTINCT id, k`, and to `id % 2 * id`, which makes a hot key of a column that has none.

After that: the keys of a grouping are followed too, and beside a key that is likely to be hot, a computed one is taken to be the same in every row, unless it is only shifted. Such a join stays where
it was written, even if moving it would have paid. `test_a_left_join_is_not_moved_*` shows it.

A second engineer, who did not write it, found that this costs more than it seems to. A left join on `coalesce(id, -5)` or `abs(id)`, which drops a key that is hot on both sides of the join below it, took
0.3 s before and now has no end (8 and 25 s were waited). A left join to `SELECT id, MAX(k) AS k .. GROUP BY id` has no end in 8 s in either build. Keys that are constant, shifted, grouped or made by a `CASE` held.

After that: a key that keeps a column's values apart repeats as that column does (`repeats_as`). Those are its casts, multiples, `abs`, `NULLIF`, changes of case and trims, and a `COALESCE` with a constant, for which its NULLs are counted too.
`MIN`, `MAX` and the like of a group repeat as their argument does. `test_a_hot_key_is_dropped_by_whichever_*` shows it.

A tester who did not write it found two left joins that had taken under a second, and now had no end in 8 s: to the `MAX` of a key that repeats only inside its groups, and on `rtrim(code, '0123456789')`.

After that: the repeats of a group's own key are taken off, and a trim counts only with no list of letters. `test_a_key_is_not_taken_for_hot_*` shows it.

The same tester found both mended, and a third: the `MAX` of rows whose own `WHERE` drops the hot key. After that: an aggregate over a condition or a join is not followed, as before.
That tester then ran the same 18 left joins again, and each gave DuckDB's answer in under a second.
Another found four that had taken under a second and had no end in 8 s: the `MAX` or `MIN` of a hot key that a `HAVING`, a `FILTER` or a `LIMIT` drops, or that a computed key of the groups folds.
Each guess about an aggregate had another side, so that part **is undone**: no aggregate is followed. The `having` case of `test_a_hot_key_is_dropped_by_whichever_*` shows it.
A tester who did not write it ran those four again, and each gave DuckDB's answer in under a second, as at `5e9fd2e`.

**What was left.** Any other computed key, such as `greatest(id, -5)`, and a hot key out of an aggregate. Those are [noticed as the query runs](a-hot-key-that-any-join-drops.md).
