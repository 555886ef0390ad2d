# JU10 to JU16: an analyst's ordinary requests were refused

**Found by.** A model that tried an analyst's first week.

| Id | What was refused | Cause | Fix |
|---|---|---|---|
| JU10 | A workbook's column `Equipment`, with no quotes | DataFusion folds the name, and compares exactly. | Once it has failed on a name, that is given the capitals of the one column that is like it, throughout its `SELECT` (`sql/retries.rs`). `USING` and the targets of `SET` and `INSERT` still need quotes. |
| JU11 | A second join's `USING` column in a `WHERE` | Only the first table could be named without the planner. | The planner takes the first of the merged columns. |
| JU12 | `INTERVAL '1 quarter'` | Arrow has no such unit. | It is written in months. |
| JU13 | The column of a `FULL JOIN .. USING` | DataFusion takes the left side's. | For a lone join it is a `COALESCE`. |
| JU15 | `to_date` with PostgreSQL's patterns | | They are translated as for `to_char`. |

**Open, on purpose.** `ROUND(x::NUMERIC, 4)` (JU14) has three places in DuckDB and four in PostgreSQL, so either answer is wrong for somebody. pandas's `to_sql` (JU16) needs an `INSERT` after `BEGIN`, which is not offered. Each refusal says what to write.

**Cost.** Where a table has a column with capitals, each statement is copied before it is planned, and is planned once more for each such name that has no quotes.

**Tests.** tests/defects/test_first_week.py, by those ids, and test_plain_names.py.
