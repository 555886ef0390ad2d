# An outer table was taken for a column, and a selected subquery guarded nothing (QG02)

**How it showed.** `FROM status WHERE EXISTS (SELECT 1 FROM t WHERE t.status = status.id)` failed with "Cannot access field". And `WHERE z AND s::INT > 5` failed on rows that `z` excludes, if `z` was a selected `IN` or `EXISTS`.

**Found by.** A model tester of SQL.

**Cause.** DataFusion reads `status.id` as a field of the subquery's own column before it looks outward. The cast was moved below the join that computes `z`.

**Fix.** `sql/outer_tables.rs` gives such a name a schema while it is planned. The cautious plan, which a query gets once it has failed on a value, leaves the cast above that join.

**Test.** The cases `QG02_*` in `tests/defects/sql/subqueries.sql`.

**Cost.** One more walk over a statement's syntax. The second kind of query runs twice.

**A table with a schema.** An outer table that is written as `public.status`, or that a search path finds, answers to no made-up schema. Always adding its own would break subqueries that have a column of that name. So that is a second try, made once the first has failed.
