# Functions that no test held against DuckDB

**Found by.** Model testers of the engine, the intervals and the clients (EA09, EA11, AA11, AA12, CA18, CA34). W73 and W81 were known.

**Cause.** DataFusion's functions were offered whole, less a few. They are let in by name (`sql/functions.txt`), and a test fails if one of those has no case.

| How it showed | Fix |
|---|---|
| `to_char` with any `%` gave PostgreSQL's patterns back as they were (CA18). | Both kinds are read in one format. |
| `cast_to_type(2.6, 1)` was 2 (EA09). | It is a cast before the dialect mends casts. |
| `SIGN` of a NaN failed (AA11). `REGR_AVGX` of an infinity was NaN (AA12). | They are 0, and that infinity. |
| A `MEDIAN` of decimals that are far apart failed (W81). | It does without their difference where that wraps. |
| Some aggregates failed in DataFusion's words (EA11). | A sliding `BOOL_OR` and `STDDEV(DISTINCT)` are answered. The others are refused with advice, and listed. |
| A local time that its zone skips or repeats was refused (W73). | In SQL it is the later, as in DuckDB. A file may have both of a repeated hour, so there it is still refused. |
| `staging.public.sales` read this cluster's `sales` (CA34). | Only the catalog `ballpark` is ours. |

**Tests.** `tests/defects/test_every_function.py`, and `test_a_table_of_another_database_*`.

**Cost.** One more test for each row of an exact variance.
