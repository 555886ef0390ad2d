# Keys and parameters in odd places

AF01 and AF03 to AF05. Found by a model tester of the analyst's clients.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| AF01 | `EXISTS (.. b.f::TEXT = a.f::TEXT)` lost the rows with one of the two zeros. | The subquery was grouped by the columns of its keys, and a group has both zeros. | A key of a float is computed before that grouping. A partial aggregation below any join had the same fault, and now carries the sign where a division or a text can show it. |
| AF05 | Two null-safe keys on one column failed. | `j IS NULL` and `CAST(j ..) IS NULL` have one name. | That key leaves its casts out. |
| AF03 | `FETCH FIRST ? ROWS ONLY` was a syntax error. | The parser takes only a bare number there. | With parentheses it is read as a `LIMIT`. |
| AF04 | A parameter in a tuple was refused. | It was no constant once bound, and DataFusion plans a tuple only if it begins with a bare name or value. | It is one, and such a tuple is written as the struct that it becomes. |

**Tests.** `keys_that_tell_zeros_apart_*` in `tests/defects/sql/subqueries.sql`, and `test_a_fetch_or_a_tuple_*` in `test_driver_idioms.py`.

**Cost.** A float that divides a value of another table adds a flag to the keys of its partial aggregation.
