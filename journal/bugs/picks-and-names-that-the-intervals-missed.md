# Picks and names that the intervals missed

AF06 to AF10, and AF12. Found by a model tester of the analyst's clients.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| AF06 | A wrapper's `MAX` of 1,000 like means held 2 of 20 times, if its subquery left out a key. | A grouping by all selected keys was taken to have one row in each group. | The rows themselves say whether two have the same keys. If so, the subquery is asked again with the allowance. |
| AF07 | A wrapper's `ORDER BY region LIMIT 10` held 110 of 200. | Rows that tie keep their order, which is largest first. | Only a sort that tells all rows apart owes nothing to estimates. |
| AF08 | The rows that `setMaxRows` or a `FETCH` left held 17% of the time. | PostgreSQL and Flight SQL took all rows to be in view. | The first ten are, or as few as the Execute asks for. Later ones are doubted in bands, as in Python. |
| AF09 | Customers that a `LIMIT` picked, joined to their totals, held 4 of 28. | A block did not know that its outer query can name its groups. | In a nested query, group keys count as naming rows. |
| AF10 | `id NOT IN (ids of a LIMIT)` held 0 of 20. | The tests of one table had been moved away before lists were looked for. | They are looked for in all tests. |
| AF12 | Of the last screen of a sorted estimate, 141 of 400 held. | Only the head of the order was doubted. | If all groups are sent, so is the tail, in the same bands. |

**Tests.** Those with these ids and `test_the_rows_just_past_*` in `tests/defects/test_picked_rows.py`, and `test_a_large_table_with_no_key` in `test_stored_order.py`.

**Cost.** A wrapper over keys that repeat runs its subquery twice. Over PostgreSQL and Flight SQL, the first rows of many like groups have wider intervals, so such a query stops later.
A table of over 16 million rows with no shard key is scattered for more queries, which takes more CPU.
