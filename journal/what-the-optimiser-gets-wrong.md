# What the optimiser gets wrong

**Problem.** [The last search](what-datafusion-answers-otherwise.md) left differences unread, and `docs/sql.md` listed answers that were
neither DuckDB's nor PostgreSQL's. We expected to find more odd functions. The worst finds were instead plain queries, which
DataFusion's optimiser got wrong. They were mended in 57d8333 and 9092926, with cases in `tests/cluster/sql/optimiser.sql` and `types.sql`.

## How we looked

Four throw-away scripts, each against DuckDB. A refusal is not counted as answered.

| Search | Asked | Answered | Differed before | Differed after |
|---|---|---|---|---|
| DuckDB's logic tests, 1,796 files, on their own tables | 11,991 | 4,124 | 95 | 72 |
| Each function, operator and cast on each type, over 11 awkward rows | 4,110 | 3,101 | 208 | 28 |
| Random nestings of joins, subqueries, windows, groupings and set operations, over tables of 0 to 14 rows | 66,199 in all | 56,247 | 60 of the first 23,093 | 2 of the last 3,173 |
| By hand, often from reading DataFusion's source | about 400 | | about 60 | 3, listed below |

The logic tests were a new script, over other files than before, so their 95 are not the earlier 250. All 95 were read, and they gave
the least: few were faults, and those were rare. The random queries gave the most, and each change to *how* they were drawn found something that more of the
same had not: giving all tables the same column names, comparing the order of rows, mixing types, and padding the tables so that plans travel to workers.
Of their first 60 differences, we read the shortest of each kind, and then drew again after the mends.

## What analysts would have met

| Query | What happened | Now |
|---|---|---|
| `SUM(v)` over `SELECT 0 AS v .. UNION ALL SELECT price` | Lost its cents: a UNION had its first branch's types until late. | Typed from the leaves up; so is `/` |
| `SELECT RANK() OVER (..), lane .. GROUP BY lane ORDER BY 1, 2` | Ties came in any order. The rank was taken for the unique column. | `exact/opaque.rs` |
| `LEFT JOIN (SELECT 1 AS flag ..) .. ORDER BY flag`, or a ROLLUP of a constant | Not sorted: it was still taken for a constant. | The same |
| `ORDER BY a, b` over a subquery's `ORDER BY a LIMIT n` | Sorted by `a` alone. | The same |
| `WHERE kind = 'a'` over a UNION of labelled totals; `HAVING` on a subquery's value | A row of zeros too many. | The filter stays above a total |
| `DISTINCT`, `GROUP BY` or `ORDER BY` over a grouping of a join with a grouped subquery | Keys were dropped as needless. | `ForgetKeys` |
| `EXISTS (SELECT o.id FROM o JOIN m .. WHERE m.id = p.id)` | Compared `o.id`. | Keys get names of their own |
| `(SELECT COUNT(*) .. WHERE sold::DATE = o.day)` | A row for each time of that day. | The same |
| `x NOT IN (SELECT MAX(..) .. WHERE correlated)` | Lost the row of an empty total. | Compared as a value |
| A correlated subquery with a window, a ROLLUP or an outer join | Saw other rows. | Refused: the steps that may pass are listed |
| `SUM(x) FILTER (..) OVER (..)` on a large table | The filter was lost on the way to a worker. | A CASE in the argument |
| A filter on `a.x` and `b.x` with a repeated expression | Took one for the other. | The physical rule is left out |
| `SELECT * FROM sorted_cte LIMIT 10` | Any ten rows. SQL allows it, but neither DuckDB nor PostgreSQL does it. | The order is kept; refused under `STRING_AGG` |
| A LIMIT over two windows, or over `DISTINCT MAX(..)` | Pushed too far. | Both rules are off |
| A join key that simplifies to a constant; such a value before `NOT IN` | The condition was lost. | Mended |
| `IFNULL` of timestamps; `CASE .. THEN n ELSE '0'` | A text. | The other operand's type |
| `CONCAT(ts, '')`, floats and fractions of seconds as text, `TRY_CAST('1.5' AS INTEGER)` | Arrow's spellings. | `dialect/spelling.rs` |
| `AT TIME ZONE`, `TIMESTAMP '..+02'`, `-INTERVAL '1 day 1 hour'`, `RANGE 6 PRECEDING` over dates | Other times. The last was six months. | Mended, or refused with advice |
| `COUNT(b.*)` over a left join | Counted all rows. | Refused |

The known differences went too: tuples order NULL last, intervals sort by length, `epoch` has years of 365.25 days, and a long decimal is compared as
its nearest double. Bare numbers as intervals, intervals as keys, and an alias that hides a column in `ORDER BY` are refused.

## Choices

**Forget, rather than correct.** DataFusion's notes of keys and constants are wrong in several ways, and are recomputed at every rewrite. Correcting them
means a fork. Forgetting them costs a needless sort or DISTINCT now and then, only on the exact-only path. We did not time that.

**List what may pass.** The old check on correlated subqueries named the shapes that were known to be wrong, and the random queries found more at once. It now
names those that are right. Of the logic tests that had equalled DuckDB, 55 are now refused: 4 correlated or `LATERAL`, and the rest
fractions of intervals, shifts of `HUGEINT` and the like.

**Wrong guesses.** Stripping keys only in the optimiser would have made a new wrong answer, since the SQL planner adds to a GROUP BY all that its keys seem to
determine, and counts on the optimiser to remove it. We took DuckDB to convert a long decimal in two parts; a test showed that it rounds correctly. Giving
`CEIL` 38 digits made it pass for a `HUGEINT`. Ignoring the offset of every quoted time broke `ts::TIMESTAMPTZ > '..+09'`, which is now refused.

**Cost.** An `EXPLAIN` of a three-table join took 3.2 ms of a coordinator's time at `37fa00a`, and 4.1 ms after, over 1,000 runs on a busy machine. The
second build was less optimised and had other changes, so that is no fair comparison.

## What is left

| Kind | Logic tests | Elsewhere |
|---|---|---|
| The order of rows, where the query gives none | about 32 | 1 by hand |
| PostgreSQL's answer, as [listed](../docs/sql.md#differences-from-duckdb) | about 13 | 25 of the functions; 2 by hand; the last 2 random ones |
| The sign of a NaN as text; years before 1 and times of day in an answer | about 13 | 3 |
| Infinite and very distant dates | 7 | |
| `HUGEINT` beyond 38 digits, a sum of floats in a given order, DuckDB's own syntax | 4 | |
| Mended since that run | 3 | |

The random queries draw only numbers, three columns and three tables to a join. Every new way of drawing found a new fault, the last one minutes before
the end, so more remain. Look first at plans that travel, where a clause can be lost as it is encoded.
