# A view's `*` came to show columns that were added later

**Problem.** A view is stored as text, and its `*` was expanded at each use. `SELECT * EXCLUDE (pay)` showed a later `bonus`, and `IN (SELECT * FROM shared)` went by whichever column that table had.

**Options.** Only the last was built.
- Expand the `*` in the stored text. That needs the planner's rules for `USING`, `EXCLUDE` and `REPLACE` a second time, and dropping any column would break the view.
- Put the starred columns into the view's digest. Every added column would then stop the view from sharing.
- Record the columns of each relation that the view names, and hide all others while it is planned. One rule covers every `*`, natural joins, and names that a new column would take over.

**Choice.** The record is the view's `Origin`. It is a comment after the SQL, in the catalog and in a backup, so neither format changes. Without it a restore would expand the `*` afresh.

Views of earlier releases get one from the catalog, in an entry before the first change of any table, view or grant. The catalog cannot plan, so that record has no columns of views. Such a view stops lending when a view under it is
replaced, unless it has a digest and no `*`.

**Cost.** Columns have no ids, so a renamed column leaves the `*` until the view is replaced.

**Across the upgrade.** A restore planned an earlier release's view as a new statement, and so left out one with Ibis's `round`, which the upgrade in place kept.
Such a view is sent with a blank origin, which marks it as stored. `tests/defects/test_upgrade.py` tries both ways on files that c173364 wrote.
