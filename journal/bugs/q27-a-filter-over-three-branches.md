# Q27: a filter over a union tested another column

**How it showed.** Over three branches of unequal types, `WHERE state = 'a'` tested `o.state` in a branch that gave `r.state`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** DataFusion's rule for unions copied a projection into each branch, with the union's names and types.

**Fix.** That rule is off. Unions that lie directly in one another are flattened by position.

**Test.** `test_Q27_*` in `tests/defects/test_sql.py`, with siblings in `test_plans.py`.

**Cost.** See [the rules that are trusted](../the-rules-that-are-trusted.md).

**Who tried to break it.** A second engineer, who did not write it,
ran about 8,000 random queries of unions, outer joins, subqueries, windows and filters against DuckDB, with constants, NULLs and other types in the branches. No filter went astray, and all of TPC-DS was right.
