# Finds: what an analyst is told

## AD01, wrong answer: customers that a LIMIT picked, in a table of over 16 million rows
18M orders, `--shard-key id`, about 24 for each customer. `CREATE TABLE pilot AS SELECT DISTINCT customer FROM (SELECT customer FROM orders LIMIT 10000)`, then
`SELECT SUM(revenue) FROM orders WHERE customer IN (SELECT customer FROM pilot)`: 6 of 20 first intervals hold, and **0 of 13 stops at 2%** (116.8M ± 4.1M for 124.2M).
With `SELECT DISTINCT customer FROM orders LIMIT 10000`: 13 of 20. Control, `customer % 75 = 0`: 19 of 20. One plain column, so none of the routes that AA01 lists.
**Promise** B9, B10. **Cause** plan/src/online/naming.rs:19, `MOST_NAMED_ROWS = 16`. With r rows to a value, 1/r of the matches still lie side by side: 4% at 24, and 1% at 100.
The same line lets through a lookup by `(customer, day)`, which AA01 lists as unconfirmed. It is confirmed: 1 of 10, and a stop at 1,347 ± 117 for 21,344.

## AD02, wrong answer: pasted keys in an aggregate over each key's totals (IC01 by a near route)
18M events, six for each shard key `ship`. `SELECT SUM(CASE WHEN ship IN (<3,000 ships of a LIMIT>) THEN n ELSE 0 END) FROM (SELECT ship, COUNT(*) n FROM events GROUP BY 1)`
states 0 ± 1,368 for 18,000: 0 of 10 first intervals. The list in a one-level query holds 10 of 10.
**Promise** B9. **Cause** plan/src/online/mod.rs:153 gives `listed_columns` only the inner aggregation, and nothing of `query.by_key`.
A list written as a pattern, `ship::TEXT ~ '^(1|2|..)$'`, is not seen either (2 of 10; no test).

## AD03, wrong answer: a unique id that is NULL in most rows
18M rows, `--shard-key id`. One in 20 has a `claim`, which is unique. `CREATE TABLE audit AS SELECT claim FROM t WHERE claim IS NOT NULL LIMIT 5000`, then
`SELECT COUNT(a.claim) FROM t LEFT JOIN audit a ON a.claim = t.claim`: 16 of 60 first intervals hold (27,712 ± 716 for 5,000). With 15,000, 0 of 9 stops hold.
**Promise** B9, B10; estimator.md: "if a lookup's key .. names single rows". **Cause** naming.rs:70 divides all rows, NULLs too, by the distinct values. A hot default such as 0 should do the same.
AA01's lookup by a unique timestamp is confirmed too (13 of 17).

## AD04, HANG in plain use (the worst here): a few months left-joined to their orders never answer
Default cluster of 3 workers on 4 cores, no fault, 2M orders. `SELECT start, MAX(day), SUM(price) FROM months m LEFT JOIN orders o ON date_trunc('month', o.day) = m.start WHERE quarter = 1 GROUP BY 1`
stays `running` with every input at 1 and idle nodes. The inner join takes 0.1 s. Which months hang depends on their hashes.
**Promise** B15. **Cause** (from the code, not traced): on the exact-only path the join is shuffled, and a partition whose build side is empty ends without reading its probe side (DataFusion, hash_join/stream.rs:533).
Its queued batches stay charged to the connection's 4 MiB (exact/src/physical/session.rs:67, :116): datafusion-distributed frees them only when they are read (worker_client.rs:295). So the gate at :194 shuts for good on the sibling partitions.
Four of five such filters hung, twice each. So do plain `SUM`s (the estimates stop at 6%, at the second pass), `(VALUES (1), (2), (3)) v(x) LEFT JOIN t ON month(t.d) = v.x` (10 of 10),
a plain text key, and a `NOT EXISTS` with a further inequality; those were watched for 3 s, against DuckDB's 0.1 s. Five that hung kept the same user's next exact query from starting for the 10 s watched.
Two ended after 24 s and 128 s, beside other queries. One run of the test ended `failed` after 2.7 s; its error was not kept, and it did not repeat.
Alone, one was still running after 300 s.

## AD05, wrong answer: the console's chart, and its table's second screen (AA06 by a near route)
1,000 lanes that are alike, `ORDER BY SUM(revenue) DESC`, *Stop at* 5%. The chart draws the first 40 rows, and 1,039 of 1,200 of those intervals hold (87%; the console's own request, replayed).
As read from the page, rows 1 to 15 hold 299 of 300, and rows 16 to 30, one scroll down, 248 of 300 (83%). Control, `in_view: 40`: 99%.
**Promise** B9; intervals.md, "the first rows of a longer answer". **Cause** web/main.js:78 sends the grid's 15 rows as `in_view`, and chart.js:8 draws 40. Rows just past `in_view` are nearly as lucky.

## Coverage at the stop, by client
Percent of intervals that held, as each client showed them. 80 runs each (76 to 79 stopped in the last row), and 40 in the console. Targets of 1% to 5%. Tables have 2M rows unless marked. The truth is the cluster's exact answer.

| Case | HTTP | Terminal | Python | Notebook | PostgreSQL | Flight SQL | Console |
|---|---|---|---|---|---|---|---|
| pareto sum | 97 | 99 | 99 | 99 | 97 | 97 | 99 |
| time-ordered | 97 | 97 | 96 | 100 | 96 | 96 | 100 |
| row_number | 93 | 97 | 96 | 96 | 98 | 98 | 99 |
| reload+backfill | 98 | 98 | 95 | 98 | 96 | 95 | 96 |
| 3-way join | 95 | 98 | 95 | 97 | 96 | 96 | 97 |
| small groups 18M | 98 | 99 | 99 | 99 | 98 | 98 | 99 |
| top5 18M | 99 | 100 | 99 | 100 | 98 | 100 | 98 |
| first rows 18M | 96 | 98 | 98 | 99 | 96 | 96 | 99 |
| having 18M | 98 | 99 | 99 | 99 | 99 | 99 | 99 |
| distinct 18M | 97 | 98 | 96 | 98 | 96 | 96 | 98 |
| p90 18M | 98 | 98 | 98 | 100 | 99 | 98 | 100 |
| LIMIT customers 18M | 37 | 51 | 38 | 41 | 38 | 28 | 35 |

The last row is AD01. The 93 is 149 of 160, within chance. The notebook's HTML was read from `show()`, with no kernel.

## What held
No wrong exact answer in about 6,200 queries beside DuckDB (joins, subqueries, windows, grouping sets, set operations, decimals, zones, views, projections), nor after 885 UPDATEs and DELETEs.
Two differed, by DuckDB's fault: its optimiser misjudges `date_trunc('hour', a_date) > ..`, and without it DuckDB agrees. Nine ways to pick the top groups, and 11 distinct counts, covered.

## Not tried
Coverage under faults; JDBC; real BI tools; tables of over 18M rows. UPDATE with a subquery is refused, as documented, so only plain changes were compared.

## Leads
- AD04 wherever else a shuffle's partition is dropped unread. Five random outer joins stalled like it, and the three that were measured had idle nodes.
- Six random many-to-many joins of 250,000 rows took over 8 s, and under 1 s in DuckDB. Not looked into: they may be poor plans, or AD04.
- `COUNT(*) FILTER (WHERE id IN (SELECT ..))` still fails.
