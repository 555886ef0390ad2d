# KJ02: a union by name split a column with capitals

**Found by.** A model tester of the fix of JU10.

**How it showed.** `SELECT amount FROM a UNION ALL BY NAME SELECT amount FROM b` has two columns, each half NULL, if that of `a` is `Amount`. A `SUM(amount)` over it leaves out all of `a`. It was refused before that fix. With `"Amount"` in quotes it had two columns already, where DuckDB has one.

**Promise.** An exact answer is exact, or the query is refused.

**Cause.** `give_capitals` in crates/sql/src/retries.rs also changes the name of the selected column, and a union by name compares exactly. A `NATURAL JOIN` of such names is refused.

**Test.** `KJ02` in tests/defects/test_capitals_and_totals.py.

**Fix.** The fix of JU10 is undone, so such a name is refused again.
