# A loader widened a view while its closed table was away

**How it showed.** In a cluster that is closed by default, a loader could add rows to the table that a view filters by while the closed one was dropped to be loaded again. Then the view showed them more of it.

**Found by.** A tester of the operator's tools.

**Cause.** A name that nothing bears counted as open, though whatever comes to bear it is closed.

**Fix.** Such a name counts as closed if the view reads it as a table, and not as a WITH table or a function.

**Test.** `test_a_loader_cannot_widen_a_view_while_*` in `tests/defects/test_operations.py`.

**Cost.** In such a cluster, a view whose table is gone for good keeps loaders from its other tables until it is dropped.

**Who tried to break it.** A second engineer, who did not write it, named the table in 12 ways, and dropped or renamed it. Nine held, and five harmless views kept no loader out. But in all
three with `WITH RECURSIVE`, where a WITH table has the table's name, the loader still widened the view.
That is mended: under `RECURSIVE` only the step of the recursion sees the WITH table. The test has that case.

A second engineer, who did not write it, tried 15 forms of `WITH RECURSIVE`. A loader still widened a view that read the table only in the `ORDER BY` of a union, and was let past one that read it in the `LIMIT`. Such a union is now
searched whole, and the test has the first case.

A third engineer, who wrote no fix, ran the `ORDER BY` and the `LIMIT` again at `ee0e3bf`. In both the loader was refused, with the table there and away, and the view showed no more than before.
