# A sum of two durations carried its hours into days

**How it showed.** The hour of 20 hours plus 20 hours, each a difference of timestamps, was 16. DuckDB's is 40.

**Found by.** A tester who compared functions with DuckDB's.

**Cause.** A duration is one number here. DuckDB adds days and hours apart.

**Fix.** In a query that extracts a part of any span, other than its epoch, such a sum or difference is an interval (`keep_parts_of_sums` in `plan/dialect/spans.rs`).

**Test.** `test_a_sum_of_durations_*` in `tests/defects/test_functions.py`.

**Cost.** In such a query the sum has [the limits of an interval](../../docs/sql.md#differences-from-duckdb): it cannot be a key, nor under `MAX` if it has over 24 hours.

**Who tried to break it.** A second engineer, who did not write it, compared 18 queries with DuckDB and the build before. None was wrong. But five that were right are now refused, as the cost says: `MAX`, `GREATEST` and
`COUNT(DISTINCT ..)` of such a sum, also where the `EXTRACT` is of another span.

After that: an `EXTRACT` does not count if its span can be followed back, through subqueries, joins and aggregates, to no such sum (`may_be_a_sum`). `test_a_sum_of_durations_is_ranked_*` shows it.
A tester who did not write it took such sums and other spans apart through subqueries, joins, windows and a view, in some 45 queries. None was wrong or newly refused.

`MIN` and `MAX` of intervals are now the first by length, which keeps its own parts (`the_extremes_of_intervals_*` in `tests/defects/sql/types.sql`).

Intervals are now keys of a `GROUP BY`, a `DISTINCT` and a `UNION` (W72). They are grouped by length, and each group shows one of its own values (`W72_*` in the same file). Such a query has no estimates.

**What is left.** `GREATEST` and `LEAST` still refuse an interval with months or over 24 hours. Picking by length was built, and taken out: there DuckDB goes part by part, and has a month above 90 days, against its own `>` and against PostgreSQL.
Either answer would be wrong for somebody.
