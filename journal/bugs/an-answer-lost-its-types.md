# An answer's columns lost their types, or took each other's names

**Found by.** Model testers of the clients and of files (CA01, CA02, CA05, CA06, CA22, CA26, CB01, CB10, CB17, FA24). W11 and W69 were known.

**How it showed.** Around a subquery's bounds, times and UUIDs compared as texts, and `7 // 2` was 3.5. The export of a view lost those types. JDBC outside UTC read an instant
from a table, a view or a `CASE` hours off, and so did Ibis one that it had cast. A query's own `price_low` was hidden by the bound of `price`.
A query of bounds was in the history only as its subquery, and had two values of `now()`.

**Cause.** A plan's schema did not say these types. Each place that needed one planned the query again, or looked at its text, or did without.

**Fix.** The planner follows them once, and marks the answer's columns as a table's are marked (`Typed::schema`). An instant is one more logical type (`sql/instants.rs`).
The wrapper, an export, `CREATE TABLE AS` and the PostgreSQL wire all read the marks. Bounds get underscores until their names are free. Only a `SELECT` may name bounds.
The subquery and the rest have one line in the history, and the rest is planned with the subquery's `now()`.

| Who is sent `timestamptz` | Outcome |
|---|---|
| Every client, for every instant | Programs that compare `now()` or a stored time with a naive one would fail. |
| **JDBC outside UTC for every instant, and others where the query names the type** | Chosen. |

**What is left.** Columns of earlier releases have no mark, and their bytes do not say whether they came with a zone. They stay local times until they are cast. To refuse them would end `SELECT *` in every JDBC tool outside UTC.

At first the offset of JDBC's `setTimestamp` was dropped beside any other timestamp, as PostgreSQL does. A second model tester found that a `DELETE` so took wrong rows of such a column (EC02, EC03).
That was undone, and there it is refused as before. The same tester found that a `NULLIF` made an instant of a local time (EC04).

**Tests.** `tests/defects/test_result_types.py` and `test_instants.py`.

**Cost.** One more walk of the plan, if the answer has a timestamp. What is around a subquery's bounds is planned once more.
