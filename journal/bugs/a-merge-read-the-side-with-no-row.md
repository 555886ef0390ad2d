# A `MERGE` read the side that has no row

JW22 and JP07. Found by model testers of the writes, and of other engines' failures.

**How it showed.** `WHEN NOT MATCHED BY SOURCE THEN UPDATE SET cost = b.cost` overwrote each unmatched cost with NULL. DuckDB and PostgreSQL refuse it.

**Cause.** A `MERGE` is one outer join. Only bare names that the table has were tied to the clause's side, and any other found the join's NULLs.

**Fix.** The values and the condition of each `WHEN NOT MATCHED` are also planned from that side alone, so the planner's own rules of scope decide, in subqueries too.

**Test.** `JW22` in `tests/defects/test_taking_back.py`, `JP07` in `test_stores_and_versions.py`, and `test_clauses.py`.

**Cost.** One more planning for each such clause. Nothing more is read.
