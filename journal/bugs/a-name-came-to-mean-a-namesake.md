# A name came to mean a namesake

KB17 and KB18. Found by a model tester of the clients.

**How it showed.** `DELETE FROM public.orders WHERE EXISTS (SELECT 1 FROM refunds orders WHERE orders.id = public.orders.id)` deleted every row. And once a paused coordinator had cost a
connection its temporary table, a `DELETE` was refused, but the same one again emptied the shared table of that name.

**Cause.** An alias and a table in `public` were both recorded as having no schema, so the check for namesakes took them for one. The connection counted its temporary tables before its
coordinator had caught up, and so took their loss for the doing of the `DELETE`.

**Fix.** A table in `public` has its schema like any other, so such a column is refused until one of the two has an alias. A connection that has temporary tables counts them on the newest
snapshot, and a change that fails never lowers the count.

**Test.** `KB17` and `KB18` in `tests/defects/test_connectors.py`.

**Cost.** One more look at the catalog for each change of a connection that has temporary tables.
