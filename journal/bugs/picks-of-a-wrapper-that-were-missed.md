# Picks of a wrapper that were missed

CH01 and CH02. Found by a model tester of the clients.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| CH01 | The first ten rows of a wrapper that sorts by an estimate held 44 of 150 times. | Its order counted as a pick only under a driver's cap. A `LIMIT` that cut nothing also took away the allowance of the subquery's own first rows. | A reader's first rows are a pick, with or without a cap. Where nothing else picks, the subquery's first rows keep their allowance. |
| CH02 | A `MAX` by `lane // 500 AS lane` held 13 of 30 times. | A name stayed a key's after it had been given to something coarser. | It is then taken away. |

**Tests.** Those with these ids in `tests/defects/test_picked_rows.py`.

**Cost.** A wrapper that sorts over ten rows by an estimate, or by only some keys, has intervals about twice as wide, and so stops later.
