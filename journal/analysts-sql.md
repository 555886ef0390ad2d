# SQL as analysts and their tools write it

**Problem.** Every test of the planner had been written beside it. To find what it had not been shown, 105 queries
were written for an unrelated schema (sales, orders, returns, a snowflake of customers, string and composite keys) in
the styles of Tableau, Power BI, PostgreSQL and DuckDB. Each was compared with DuckDB, and its path noted.

| | d42dbd0 | dd59fad |
|---|---|---|
| Refused, or failed | 21 | 7 |
| Exact only | 31 | 17 |
| Online, but never an interval | 7 | 1 |

No answer that DuckDB could check was wrong. The mended ones are in `tests/cluster/sql/idioms.sql`.

| Was | Now |
|---|---|
| `a = b OR a IS NULL AND b IS NULL`, which is how BI tools join, made a cross product: 6.9 s for 400,000 rows. | It is a plain key if either side has no NULL, and two keys otherwise. |
| `to_char(t, 'YYYY-MM')` is `strftime` in DataFusion, which returns such a pattern as it is. | PostgreSQL's common patterns are translated, and the rest refused. |
| A computed column of a left-joined subquery ran exactly. | It is computed after the join, where the partner's key is not NULL. |
| `IN (SELECT DISTINCT …)` and a join to a list of distinct keys ran exactly. | They are semi joins. |
| `days LEFT JOIN sales` sampled the days, and read all the sales before any interval. | See below. |

## A small table left-joined to a large one

The preserved side drives, since only its rows are each seen once. Two ways to sample the other side were weighed.
Marking the small side's matched rows across all workers is general, but is new state in every round. Instead, if
every aggregate is NULL for an unmatched row, the *inner* join has the same estimates. Only its exact answer lacks
the empty groups, so that takes a second pass. `COUNT(*)` counts unmatched rows, and keeps the old plan.

## Left as it is

- `COUNT(DISTINCT)` beside MIN, MAX or a percentile. The fold that makes a key count once carries only sums.
- MIN and MAX of times and strings. An estimated cell holds numbers, and a plain one would claim to be certain.
- `NOT IN` over a column that has NULLs, `EXISTS` under OR, the value of a subquery, and a join after aggregation.
