# What DataFusion answers otherwise

**Problem.** 200,000 random queries had equalled DuckDB, and that was taken to mean that the dialect was right. But the generator
draws what its author thought of. After [reading turned up wrong answers on floats](bugs/in-plan.md#floats-again), about 260 queries were written by hand to
be *unlike* its queries, on a table of 60 rows, and compared with DuckDB. They found these. Each was a wrong
answer marked exact unless it says otherwise. The cases are in `tests/cluster/sql/inherited.sql` (72e2473, 1fcb9bf).

| Query | What happened | Now |
|---|---|---|
| `delivered - shipped > INTERVAL '5 days'` | No rows. Arrow compares months, then days, then the rest, and a difference has only the rest. | Compared by length |
| `EXTRACT(hour FROM delivered - shipped)` | All the hours, not those of the last day. | Split into days first |
| `CAST(price AS INTEGER) = 3` | The cast was dropped, as if it lost nothing. So was a `TRY_CAST`. | Rounded first; hidden |
| `ROUND(price, 1) = 3.3` | An error: the type of the result changed after coercion. | Its places need no cast |
| `ROW_NUMBER() OVER a - RANK() OVER b` | Wrapped, since ranks have no sign. | BIGINT |
| `a OR x NOT IN (SELECT ..)`, and a correlated or constant `NOT IN` | Forgot NULL. | Written out with two `EXISTS` |
| `SELECT * FROM z LEFT JOIN a USING (k)` | `k` came from the table whose name sorts first. | `*` is written out |
| `FULL` or `RIGHT JOIN .. USING (k)` | `k` was always the left side's. | Refused |
| `EXCEPT ALL`, `INTERSECT ALL` | Did not count copies. | Refused |
| A correlated `COUNT` under `EXISTS`, `IN` or `HAVING`; an OFFSET | Became a join, which loses the count of zero. | Refused |
| `TABLESAMPLE` | Was ignored. | Refused |
| `SIMILAR TO`, `-a ^ b` | Not anchored; the wrong precedence. | Mended |
| `SELECT SUM(a) AS a .. ORDER BY SUM(a)` | An error. | Ordered by position |

Then we tried DuckDB's own logic tests: about 10,000 SELECTs from 1,053 files, on their own tables, with a throw-away script. Recursive
ones were in the end left out, after one stalled the run. Half were refused, mostly for DuckDB's own functions and types. At `4f06b18` about 380 gave
another answer, and at `3d0079f` 250. Of those 250 we read only some: the joins, subqueries, windows and aggregates with no LIMIT. They depend on the order of
rows, are listed as differences, or came from the script. These were the real faults:

| Query | What happened | Now |
|---|---|---|
| A subquery with `ORDER BY` and `OFFSET`, but no `LIMIT` | The sort was dropped, so other rows were skipped. | Given a LIMIT that no query reaches |
| `x >= ALL (SELECT x FROM t)`, over `t` | Both `x` were the inner one. | The subquery gets an alias; refused if correlated |
| `SELECT 1 .. GROUP BY ()` | A row for each row. | One group |
| `GROUP BY GROUPING SETS (..), (a, b)` | The list was not taken for two keys. | Opened |
| `SELECT *` over an inner `USING` or `NATURAL JOIN` | Columns in another order. | Written out; `NATURAL` is refused |
| `OVER (w ORDER BY x)` | Ignored the clauses of `w`. | Refused |
| `a POSITIONAL JOIN b` | An alias, and all pairs. | A JOIN with no condition is refused |
| `COALESCE((SELECT COUNT(*) .. GROUP BY k), 0)` | NULL, since a count is never NULL and so the COALESCE was dropped. | The subquery may be NULL |
| `ANY_VALUE(x ORDER BY y)` | Ignored the order. | Refused |

And among the functions:

| Query | What happened | Now |
|---|---|---|
| `strftime` with `%f`, `%g`, `%n` | The letters meant what they do in `chrono`. | Translated; unknown letters are refused |
| `regexp_matches(x, '.*')` | Became `x IS NOT NULL`, so never NULL. | Mended |
| `TRY_CAST('2004/02/29' AS DATE)` | NULL, since Arrow knows fewer spellings. | An error, if the text begins with a real date |
| A join on floats | NaN did not match a NaN of the other sign. | Keys are made comparable |
| `MEDIAN` of sums of integers | Lost its half. | DOUBLE |
| Casts to lists, intervals as text, negative places in a text | Each its own way. | Refused, in `dialect/refusals.rs` |

**Mend or refuse.** The promise allows no answer, but never a wrong one. What analysts write every day was mended. What needs names
to be resolved before DataFusion does it, or a new operator, is refused with advice. What is left is listed in
[docs/sql.md](../docs/sql.md#differences-from-duckdb).

**What this says of the rest.** Each of five batches found something new, and so did the logic tests. So more remains, most likely in
windows, correlated subqueries and functions of time and text. [The next search](what-the-optimiser-gets-wrong.md) found it there, and in the optimiser.
