# Pairs that are only counted

**The problem.** A key with 10 million rows on one side and 5,000 on the other has 5 × 10¹⁰ pairs. Sums over an inner join with estimates were [folded](../crates/plan/src/online/fold.rs), and took a moment.
With 3.6 × 10¹⁰ pairs, nine of twelve other shapes had not ended after 4 s with estimates, and none of the twelve without: most outer joins, `MEDIAN`, `arg_max`, `DISTINCT`, an inequality, and `ORDER BY .. LIMIT`.

**What was built.** One rewrite for the exact-only path, in `exact/unpaired`. It is made only after an attempt has [listed very many pairs](bugs/a-hot-key-that-any-join-drops.md), so no other query pays for it.

- Every relation but the one that a call reads becomes its *kinds* of row, with a count for each. Calls that read different relations each get such a join.
- Any aggregate takes such a count, by merging its state with itself once for each bit. So there is no rule for each function.
- Under one inequality, a sort and a running sum count each row's partners.
- An order with a limit, and `arg_max`, keep the first rows of each kind.
- A query with estimates goes there once its joins have yielded 64 pairs for each row of its tables, and 64 million besides, on one worker. By then it has spent about what the exact-only path takes.

| Option that lost | Why |
|---|---|
| A product for each function, as `SUM(x * n)` | It needs a rule and a type for each, and has none for a percentile. |
| Sending partial states below the join | It needs no second reading of a table. But it computes a call's value for rows that have no partner, where that may fail. |
| Folding below a left join with estimates | It would keep those, and mend one shape of the nine. It is still worth having. |
| Leaving the estimates at a fixed fan-out | On a large table, a query whose first 1% is soon usable would lose that. |

None of these was built.

**Checks.** tests/defects/test_unlisted_pairs.py. Of 85 random queries over two or three tables, with every kind of join, 79 were rewritten, and all equalled DuckDB. Six shapes over 8 billion pairs take 0.5 to 2 s each, in a build with little optimisation.

**Cost.** 700 lines. Such a query loses its estimates, and reads its tables once for each relation that it aggregates. A group of over 9 × 10¹⁸ pairs, or a `SUM` of integers or decimals over 1.7 × 10¹⁴, is an `overflow`.

**What is left.** A call that reads both sides, but for a product with estimates. Two conditions between the sides. An inequality whose groups read the side that is counted. A key that is a float.
