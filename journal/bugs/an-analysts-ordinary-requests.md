# JU10 to JU16: an analyst's ordinary requests were refused

**Found by.** A model that tried an analyst's first week.

| Id | What was refused | Cause | Fix |
|---|---|---|---|
| JU11 | A second join's `USING` column in a `WHERE` | Only the first table could be named without the planner. | The planner takes the first of the merged columns. |
| JU12 | `INTERVAL '1 quarter'` | Arrow has no such unit. | It is written in months. |
| JU13 | The column of a `FULL JOIN .. USING` | DataFusion takes the left side's. | For a lone join it is a `COALESCE`. |
| JU15 | `to_date` with PostgreSQL's patterns | | They are translated as for `to_char`. |

**Open, on purpose.** `ROUND(x::NUMERIC, 4)` (JU14) has three places in DuckDB and four in PostgreSQL, so either answer is wrong for somebody. pandas's `to_sql` (JU16) needs an `INSERT` after `BEGIN`, which is not offered. Each refusal says what to write.

**JU10 is open, after a fix that was undone.** A workbook's column `Equipment` is not found without quotes, since DataFusion folds the name and compares exactly. The refusal names the quoted column.
The fix gave a name its column's capitals once the planner had failed on it. But a name that does not fail may mean an alias, another table's column, or another branch's, and the statement then ran with that:
[KJ01](kj01-an-alias-hid-a-column-with-capitals.md), [KJ02](kj02-a-union-by-name-split-a-column.md) and [KJ06](kj06-a-view-needed-an-unrelated-table.md). A sound fix must ignore capitals wherever names are resolved, and not only after a failure.

**Tests.** tests/defects/test_first_week.py, by those ids, and test_plain_names.py.
