# Q19: a decimal beside a sum kept places that DuckDB rounds away

**How it showed.** `SELECT SUM(price) .. UNION ALL SELECT 0.125` gave 0.125, where DuckDB gives 0.1. So did a column in LEAST, CASE, COALESCE or VALUES, and what
`IN (SELECT ..)` seeks. And `SUM(id) // 7` was refused if the query had any decimal with no places, which 255d56e had answered.

**Found by.** The engineer who tried to break [the first fix](q19-numbers-that-are-not-duckdbs.md).

**Cause.** DuckDB drops places when a shared type would need over 38 digits. Our types do not show where that is, since our products are wider, and one
type stands for both HUGEINT and DECIMAL(38, 0). [The first fix](q19-numbers-that-are-not-duckdbs.md) guessed once for the whole query.

**Fix.** The type that DuckDB gives each exact number is followed from the tables up, through every step (`dialect/numbers.rs`). Where it rounds, a cast is written.
The same types decide `//`, a median and a cast to HUGEINT, so the refusals of the first fix are gone. EXCEPT and INTERSECT that would round are refused.

**Test.** `test_Q19_a_union_with_a_sum_has_duckdbs_places`, `test_Q19_places_are_rounded_away_just_where_duckdb_does` and
`test_a_sum_of_integers_is_told_from_a_decimal_beside_it` in `tests/defects/test_types.py`.

**Cost.** One more walk of each plan. Such answers have fewer places than PostgreSQL's. A plan does not show parentheses around the first branches of a
chain of unions, so there a number is rounded once where DuckDB may round it twice.

**Who tried to break it.** A third engineer, who did not write it, asked 5,900 random queries of mixed exact numbers, and some sixty by hand. They found [more ways](q19-more-numbers.md) to a type that is not DuckDB's.
