# KF08: `public.t.x` still went to an inner alias

**Found by.** A model tester of the fix for columns behind a namesake.

**How it showed.** `SELECT id FROM t AT (VERSION => 5) WHERE EXISTS (SELECT 1 FROM r t WHERE t.id = public.t.id)` gave all three rows, where one matches. So did `FROM public.t AS t`. With a plain `FROM t` it is refused.

**Promise.** An exact answer is the query's, or the query is refused.

**Cause.** In crates/sql/src/qualify.rs such a table is an item with no schema. So crates/sql/src/shadowed.rs never finds `public.t`, and lets the column pass though it has met a namesake.

**Fix.** `sql/shadowed` counts the items of that name on a column's way out, and refuses at the second, whether or not either is known as the stored table.

**Test.** `KF08` in tests/defects/test_fixes_of_ids.py.
