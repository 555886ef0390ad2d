# Bugs in planning

Each was found by comparing with DuckDB. The cases in `crates/ballpark/tests/cluster/sql/` keep the first five mended.

| Symptom | Cause | Mended by |
|---|---|---|
| `SUM(price)` beside `SUM(CAST(price AS INTEGER))` was refused as a duplicate column | DataFusion leaves casts out of the names of expressions. | A label inside each cast until names are fixed. |
| `2 ^ 10` gave 8 in a query that also had `//` | That query falls back to DuckDB's grammar, in which the parser takes `^` for exclusive or. | It is refused there. |
| `ROUND(-15.15 / 3, 1)` gave -5.1, not -5.0 | The quotient is just short of 5.05, but times ten it rounds to 50.5. DuckDB goes by the true value. Multiplying first was wrong for 1,600 of 40,000 two-place values. | A fused multiply finds which side of the half it lies on. |
| A negative median of a product of decimals was off in the last digit | DuckDB interpolates in one way for decimals of up to 18 digits and in another beyond, and DataFusion gives products more digits than it does. | The argument gets DuckDB's precision. |
| `EXTRACT(year …) * 10000000` overflowed | DataFusion's date parts have 32 bits. | They are widened to 64. |
| `CASE WHEN free THEN 0 ELSE price END` could lose its cents | Until it is coerced, DataFusion gives a CASE the type of its first branch. | Branches are unified first. |
| A key named twice in GROUP BY | It has only one column in DataFusion's schema. | Keys are made unique. |
| `a LEFT JOIN b … JOIN c ON c.k = b.k` could cross `a` with all of `c` | `c` could reach `a` only by way of `b`, which was attached later. | Such a left join becomes inner. |

Wrong exact answers from DataFusion's optimiser, from unions and from correlated subqueries are in
[what-the-optimiser-gets-wrong.md](../what-the-optimiser-gets-wrong.md).

## Found by fuzzing

`tests/fuzz_sql.py` hung a coordinator's thread 21 times in its first 13,000 queries, each time with forty nested
calls. The parser backtracks: 16 levels of `abs(` took 0.2 s and 20 took 3.9 s, and a syntax error inside nested
CASTs triples with each level. The limit on depth was checked only after parsing. The cost is now forecast from the
tokens, and a query is refused if the parser might read a million of them again.

The next 230,000 queries found two more, both since mended (see below):

- `WHERE a OR EXISTS (SELECT FROM t WHERE ...)`, with an empty select list, panics. The panic is contained, and the
  query is refused as `internal`.
- A 7 KB query, with `WITH w AS (...) SELECT * FROM w` nested deeply and a long `UNION ALL` inside an `EXISTS`, got
  no answer and left the coordinator dead or over 2 GB. The fuzzer does not record which.

## A query that killed its coordinator

The SQL fuzzer sent 40 nested CTEs beside 300 UNIONs, and the coordinator died while planning. Either alone
was survived, so a stack overflow is the likely cause. Only expressions had a bound on their depth. Now queries
nest at most 16 deep, and a statement has at most 100 SELECTs. An empty select list inside `OR EXISTS` panicked,
harmlessly, and is now refused.

## A guard that was moved above what it guarded

A cached table's cheap filters are applied after the join, so that its index serves every query. With
`o.mode <> 'post' AND CAST(o.mode ...) > l.quantity` the cast, a condition of the join, then met the rows that the filter was
there to keep from it, and a valid query failed. A reader of the code found it, and no test had. Filters now stay
below a join whose keys or conditions can fail.

## Floats, again

Found by reading `dialect/floats.rs` for what it did *not* list, and then asking DuckDB. Each was a wrong answer marked
exact. The random queries draw no window, no NaN and no FLOAT, so they could not have found them. Cases are in `floats.sql` (c9af8de).

| Symptom | Cause |
|---|---|
| A moving `SUM`, `AVG` or `STDDEV` of doubles stayed NaN after an infinity had passed, or lost its digits to a huge value | DataFusion subtracts what leaves the frame. `sliding.rs` never subtracts. |
| `SUM(SQRT(x))` of a FLOAT was off in the eighth digit | DataFusion computes in the argument's type, and DuckDB in doubles. |
| `MEDIAN(a / b)` was too low, and `MIN(a / b) OVER ()` was NaN | `0 / 0` has its sign bit set, and sorted first. |
| `NULLIF(x, 0)`, `CASE x WHEN 0` and `COUNT(DISTINCT x)` told -0 from 0 | They compare bits. |

Percentiles over a window, which had been refused, now work. The first version broke `MEDIAN` over a sliding frame, which a test of cancelling caught.
