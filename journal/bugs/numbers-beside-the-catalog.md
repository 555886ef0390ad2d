# Numbers still wrapped round beside pg_catalog

**How it showed.** `n + n` and `SUM(n)` wrapped round if `n` came from a subquery, `2.7::pg_catalog.int4` was 2.7, and `pg_size_pretty` of a column was NULL.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [The guard](values-beside-the-catalog.md) looked at the SQL's literals. A cast to any type with a qualified name was dropped.

**Fix.** These queries are planned in Ballpark's own dialect, so the guard is gone. Casts to plain types are kept. `pg_size_pretty` is NULL only of a size that is not told, and is otherwise refused.

**Test.** `test_L42_a_value_that_cannot_be_had_` and `test_L42_sums_and_casts_` in tests/defects/test_lake.py. By hand, 40 of psql's commands and SQLAlchemy's reflection gave what they gave before.

**Cost.** None.

**Who tried to break it.** A tester who did not write it summed, doubled and negated the largest BIGINT from a subquery over pg_class, and cast to
`pg_catalog.int4`. Each was right or refused.
