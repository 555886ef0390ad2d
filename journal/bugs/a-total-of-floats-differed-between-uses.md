# KA09: a CTE's total of floats differed between its uses

**Found by.** A model tester of the core, by asking which parts of a query are read twice.

**How it showed.** `WITH t AS (SELECT SUM(f) AS total, COUNT(*) AS n FROM events)`, joined to itself on `total` with a test of `n` on one side, gave no row in about a third of the runs. A `UNION` of it with itself gave two rows.

**Promise.** A CTE has the same rows wherever it is used, with floats too.

**Cause.** `is_unsteady`, in `sql/once`, exempts an aggregation with no groups. Uses that need different columns are then summed apart, in different orders.

**Test.** tests/defects/test_read_twice.py, `KA09`.

**Fix.** An exact plan is marked once more if such a total is repeated in it, so that it is run once. Estimates need no last digit, and their blocks may need its value first, so their plans are as they were.
