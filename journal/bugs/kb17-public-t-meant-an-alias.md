# KB17: `public.t.x` meant the column of a subquery's `t`

**Found by.** A model tester of the clients and connectors.

**How it showed.** `DELETE FROM public.orders WHERE EXISTS (SELECT 1 FROM refunds orders WHERE orders.id = public.orders.id)` deleted every row, where PostgreSQL deletes the refunded ones. A `WITH` table or a subquery of that name does the same, and a `SELECT` gives the wrong rows as exact. In any other schema it is refused.

**Promise.** An exact answer is the reference's, and confirmed data is not lost.

**Cause.** `FromItem` in crates/sql/src/qualify.rs has no schema for an alias, a `WITH` table and a table in `public` alike. So they are not seen to be namesakes, and the planner binds the column to the innermost.

**Fix.** `sql/shadowed` follows each such column outwards, and refuses it if it passes a namesake before it finds its table. Refusing every statement with such a namesake, as other schemas do, would have refused `WITH orders AS (SELECT public.orders.id FROM public.orders)`, which tools write.

**Cost.** Such a statement needs an alias.

**Test.** `KB17` in tests/defects/test_connectors.py.
