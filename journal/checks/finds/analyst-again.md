# What an analyst gets through the clients

Tests are in `test_t-analyst.py`. `SPARED=1` leaves each trigger out, and then they pass.

## AF01 (wrong answer; sql): an EXISTS loses rows whose key is computed from a negative zero

`EXISTS (SELECT 1 FROM b WHERE b.f::TEXT = a.f::TEXT)` drops the rows with `-0.0`, or those with `0.0`, if `b` has both. So does `1 / b.f = 1 / a.f`.
`ROUND(-0.001, 2)` is such a zero. A table even fails to match itself. The same test by `IN (SELECT ..)` is right. Both paths. It is rare in plain use.
**Promise:** B14. **Cause:** `drop_in_subqueries` (sql/src/duplicates.rs) groups by the columns of the keys, and not by the keys, so the two zeros become one.
The new `by_extremes` does the same, so an EXISTS with a comparison has the fault too, on the exact-only path. `with_joins_tested` in reduction.rs has the guard. **Test:** `test_AF01_*`.

## AF02 (other; engine): NOT IN of an empty list fails with out_of_memory

`SELECT COUNT(*), MAX(t) .. FROM big WHERE k NOT IN (SELECT id FROM blocked WHERE ..)` works while the subquery has a row. When it has none, or has a NULL,
all of `big` is brought to one node and hashed, and cannot spill. 800,000 rows fail with `--exact-memory=32`. An empty block list is plain use.
**Promise:** B15. W75 does not list it. **Cause:** `settles_nulls` (exact/src/optimize/join.rs) settles only `has_values_only`. No rows means "keep all", and a NULL means "keep none".
By the code, a subquery that is too large to materialize fails too. **Test:** `test_AF02_*`.

## AF03 (other; clients): `FETCH FIRST ? ROWS ONLY` is a syntax error

That is how Hibernate 6 and jOOQ write a limit for PostgreSQL. It fails through JDBC, psycopg, Flight SQL and Python: "Expected: a value, found: (". With a constant it works. SQLAlchemy’s `fetch(3)`, which writes `FETCH FIRST ($1::INTEGER)`, fails too.
**Promise:** B15, and clients.md on parameters. **Cause:** `bind` (server/src/text.rs) writes `(CAST('2' AS BIGINT))`, and the grammar takes only a bare number there. **Test:** `test_AF03_*`.

## AF04 (other; clients): a parameter in a tuple is refused

`(k, j) IN (($1, $2), ($3, $4))`, which is SQLAlchemy's `tuple_().in_()`, and `(k, id) > ($1, $2)`, which is paging by keys, are refused through every client. With constants both work.
**Promise:** B15. sql.md allows tuples of columns and constants. **Cause:** `bind` puts each value in parentheses and a cast, and the rewrite of tuples does not take that for a constant. **Test:** `test_AF04_*`.

## AF05 (other; sql): two null-safe keys on one column fail with DataFusion's words

`a JOIN b ON a.k IS NOT DISTINCT FROM b.j AND a.j IS NOT DISTINCT FROM b.j`, with `k` a BIGINT and `j` an INTEGER, fails on the exact-only path: "Projections require unique expression names".
So does such an EXISTS. **Promise:** B15. **Cause** (from the message): sql/src/null_keys.rs makes the keys `j IS NULL` and `CAST(j) IS NULL`, which have one name. They are then projected with no alias. **Test:** `test_AF05_*`.

## AF06 (wrong answer; intervals): a wrapper's MAX has no allowance if its subquery leaves out a key

Over PostgreSQL, with `until` at 1%: `SELECT MAX(v), MAX(v_low), MAX(v_high) FROM (SELECT AVG(price) AS v FROM t GROUP BY lane) d`, over 1,000 like lanes, held the true greatest mean in 2 of 20 runs.
With `lane` in the subquery's select list it held in 20 of 20. `SELECT region, MAX(v) .. FROM (SELECT region, AVG(price) AS v .. GROUP BY lane) d GROUP BY region` held 9 of 40.
**Promise:** B9, and clients.md: under "a `MAX` over several rows" the intervals hold all at once. **Cause:** `Trace::follow` (server/src/picking.rs) takes a grouping by all the *selected* keys to have one row in each group.
With no key selected, that is always so. It needs the keys that the subquery groups by. **Test:** `test_AF06_*`.

## AF07 (wrong answer; intervals): a wrapper's LIMIT after a sort by a key with ties takes the luckiest rows

`SELECT lane, n, n_low, n_high FROM (SELECT region, lane, COUNT(*) AS n .. GROUP BY 1, 2) d ORDER BY region LIMIT 10` held 110 of 200 intervals. With `ORDER BY region, lane` it held 193, and with no wrapper 189.
With means, and a subquery that is sorted by them, it held 121. **Promise:** B9. **Cause:** `Trace::follow` (picking.rs) takes any sort by keys for an order that owes nothing to estimates.
But ties keep the order of the subquery's rows, which is largest first. Only a sort by all the keys is free of it. **Test:** `test_AF07_*`.

## AF08 (wrong answer; intervals): the rows that JDBC's `setMaxRows` or a cursor's FETCH leaves have no allowance

`SELECT lane, AVG(price) .. GROUP BY 1 ORDER BY 2 DESC` over 1,000 like lanes, with `until` at 1% and `setMaxRows(10)` or `FETCH 10`: about 17% of the intervals hold. With `LIMIT 10` nearly all do.
That is how SQL tools cap a result. It is not AA06: the sort is in the SQL, and the server itself makes the cut. The first screen of psql, and the first rows by Flight SQL, are as bad, though all 1,000 together hold.
The terminal, the console and the notebook widen these rows. **Promise:** B9, B10. **Cause:** `Gateway::whole` (server/src/whole.rs) always asks for `InView::All`. `execute` (postgres/mod.rs) knows the limit, and applies it afterwards.
`InView::First` of about 10, as in Python, would cover cursors and psql too. **Test:** `test_AF08_*`.

## AF09 (wrong answer; intervals): customers that a LIMIT picked are missed when the join comes after a grouping

A table of 17 million rows with no shard key has 80 rows for each customer. `pilot` has the customers of its `LIMIT 10000`.
`SELECT SUM(v) FROM (SELECT cust, SUM(rev) AS v FROM big GROUP BY 1) g JOIN pilot p ON p.cust = g.cust` stops at 1% too low. For pilots of 3,000, 10,000 and 30,000 rows it held 1 of 8, 3 of 10 and 0 of 10.
With the join before the sum it held 14 of 15. **Promise:** B9, B10. **Cause:** `singled_out` (plan/src/online/naming.rs) sees only a block's own expressions. Here the outer query of a nested one names the keys,
so the block is not scattered, and the pilot's rows lie in a few slices. A block's group keys should count as naming rows. **Test:** `test_AF09_*`.

## AF10 (wrong answer; intervals): a list of ids in a WHERE never makes a large table's sample scatter

On 17 million rows with no shard key, take the ids of `LIMIT 5000`. `SELECT COUNT(*) FROM big WHERE id NOT IN (those ids)` stops with an interval that held in **0 of 20** runs.
With 10,000 ids it said 16,999,968 ± 574, and the truth is 16,990,000. A join to a grouped subquery of those ids, and `NOT IN (SELECT MAX(id) .. GROUP BY ..)`, which are written in as lists, held 0 of 20 and 0 of 15.
`IN (..)` held 16 of 20. With a shard key of three values, NOT IN held 4 of 40; with small or unique keys it holds. The same lookup inside the aggregate, a plain join, or ids that no LIMIT picked, all hold.
**Promise:** B9, B10, and estimator.md: scattered if columns meet "more than three constants". **Cause:** `laid_out` (plan/src/online/mod.rs) calls `naming::singled_out` after `ranges::narrow`.
That has already moved every one-table predicate out of `block.predicates`, so no such WHERE is seen. The present tests put their lists in a FILTER. **Test:** `test_AF10_*`.

## AF11 (hang; engine): a hot key is still paired if what drops it reads the optional side of an outer join

Half of the rows of `a` and `b` have one key, as in the tests of hot keys. `a LEFT JOIN b ON a.k = b.k JOIN c ON c.odd = b.id` has 150,000 rows. With no estimates it had not ended after 30 s, and has 30 billion pairs to list.
With estimates it takes 0.2 s. `a LEFT JOIN b .. WHERE b.id IN (SELECT odd FROM c)` hangs on both paths. So does the usual reconciliation, `a FULL JOIN b ON a.k = b.k WHERE a.id IS NULL OR b.id IS NULL`.
**Promise:** B25, and exact-only.md: each table "loses the rows whose keys any of the joins would drop". W41 lists none of these.
**Cause:** `Region::add_join` (sql/src/reduction.rs) ignores every key that is `Padded`, though an inner or semi join on it drops the padded rows anyway. `in_region` leaves out `Full`.
Also, `EXISTS (.. b.k = a.k AND b.flag <> a.flag)` tries every pair, since `by_extremes` does not take a BOOLEAN for ordered (seen once). **Test:** `test_AF11_*`.

## AF12 (wrong answer, minor; intervals): the last screen of a sorted estimate has no allowance

`.. GROUP BY lane ORDER BY AVG(price) DESC` over 1,000 like lanes. `ballpark query --until 1% --max-rows 1000` leaves the last 20 rows on the screen, and 141 of 400 held. In the console, the End key shows rows of which 65 of 210 held.
The first screen holds, and so do all rows together. **Promise:** B9 in its stricter reading: "95 in 100 of the intervals that you are shown".
**Cause:** `InView::firsts_of` (finalize/src/luck.rs) doubts only the head of the order. The tail is as unlucky as the head is lucky. **Test:** `test_AF12_*`.

## Coverage by client

The percentage of stated 95% intervals that held DuckDB's answer at the stop, with the number of runs. Each run had a fresh seed, on two calm workers and 1.5 to 4 million rows. Targets were 1% to 20%.
The terminal is the last screen of 24 lines, the notebook the HTML of `show`, and the console its grid in Chromium. Those three go by the digits that are drawn. The others count every row that is returned.

| Table or query | HTTP | Terminal | Python | Notebook | PostgreSQL | Flight SQL | Console |
|---|---|---|---|---|---|---|---|
| Ordered | 95.2 (155) | 97.1 (155) | 96.1 (155) | 97.0 (155) | 96.3 (155) | 96.1 (155) | 97.5 (166) |
| Skewed | 99.5 (155) | 97.0 (155) | 99.4 (155) | 97.4 (155) | 99.4 (155) | 99.4 (155) | 97.4 (166) |
| Small groups | 96.6 (155) | 98.8 (155) | 96.6 (155) | 97.8 (155) | 96.7 (155) | 96.6 (155) | 98.1 (166) |
| Made by LIMIT | 95.9 (155) | 96.1 (155) | 95.6 (155) | 97.9 (154) | 96.9 (154) | 94.7 (154) | 97.0 (166) |
| Joined to a LIMIT | 100.0 (154) | 100.0 (154) | 100.0 (154) | 100.0 (154) | 100.0 (154) | 100.0 (154) | 100.0 (166) |
| By row_number | 96.4 (154) | 97.2 (154) | 96.1 (154) | 97.6 (154) | 95.9 (154) | 96.8 (154) | 97.5 (166) |
| A random sample | 96.4 (154) | 98.4 (154) | 96.1 (154) | 98.6 (154) | 96.5 (154) | 96.2 (154) | 98.4 (166) |
| A reloaded export | 94.8 (154) | 98.1 (154) | 96.5 (154) | 97.4 (154) | 96.2 (154) | 96.4 (154) | 98.0 (166) |
| Backfilled | 97.7 (154) | 99.0 (154) | 97.0 (154) | 98.5 (154) | 97.0 (154) | 97.0 (154) | 98.8 (166) |
| Distinct shard keys | 96.3 (154) | 95.9 (154) | 95.6 (154) | 97.7 (154) | 95.7 (154) | 96.0 (154) | 96.9 (166) |
| Other distinct values | 100.0 (154) | 100.0 (154) | 100.0 (153) | 100.0 (153) | 100.0 (153) | 100.0 (153) | 100.0 (165) |
| 95th percentile | 97.1 (153) | 98.1 (153) | 96.9 (153) | 98.3 (153) | 96.5 (153) | 96.9 (153) | 98.4 (165) |
| Top 10 of 1,000, by LIMIT | 98.7 (143) | 99.1 (143) | 98.9 (143) | 99.3 (143) | 99.2 (143) | 99.1 (143) | 99.5 (140) |
| 1,000 sorted, no LIMIT | 96.7 (153) | 99.9 (153) | 98.3 (153) | 99.9 (153) | 96.7 (153) | 96.7 (153) | 99.9 (165) |
| The first 10 of those (AF08) | 13.1 (153) | 99.8 (153) | 98.2 (153) | 99.7 (153) | 15.5 (153) | 12.5 (153) | 99.8 (165) |

HTTP was sent no `in_view`, which is its documented remedy for the last row. AF06, AF07, AF09, AF10 and AF12 are not in the table. Flight SQL's 94.7 was 96.2 in 500 further runs.

## What held

- About 1,100 random joins and subqueries, each with estimates allowed, without them, and beside a hot join that forces the full reduction. None was wrong. Six failed: three as AF05, and three with a NOT IN for memory, as in AF02.
- 868 EXISTS with conditions over up to 800,000 rows, with various shapes of lookup turned off. 10,784 random queries of windows, many with DISTINCT.
- Ordered aggregates and repeated grouping sets beside distinct counts, in 32 MB. Random and limited subqueries under a reduction. CREATE TABLE AS and INSERT of such a join.
- Seven Flight SQL answers that were left unread for 26 s. JDBC's numbers, texts, dates and arrays as parameters, before and after it prepares a statement.
- 1,144 random aggregates: 98.3% of 70,857 intervals held. Some 40 picks, distinct counts and nested queries. Projections, before and after a backfill.

## Not tried

Faults, several coordinators, tables of over 17 million rows, Hibernate itself, Django, and real BI tools.

## Leads

- `ORDER BY ?` and `GROUP BY ?` take an integer for a column's place, by design. In PostgreSQL it is a constant. `SELECT ?, COUNT(*) .. GROUP BY ?` with 2 fails in DataFusion's words.
- With `until`, a wrapper's `n // 7` of a count of 60 is 8.57, even when every row was read, since `n` is a double there.
- `p LEFT JOIN s ON s.t = p.t WHERE s.t::INT = 1` failed on a row of `s` that has no partner, beside a reduction. DuckDB answers it. It was not run without one.
- `EXISTS (SELECT 1 FROM b WHERE b.id > a.id)`, with no key, took over 8 s with estimates and 0.1 s without (near W43).
- SQLAlchemy's `contains(.., autoescape=True)` and `select(exists())` are refused, as sql.md implies. `LAG` by a column fails in DataFusion's words.
- Eight grouping sets with a distinct count over 250,000 rows took 98 s for two runs in 32 MB, on a busy machine.
