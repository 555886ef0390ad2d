# KF07: an earlier release's view was not restored

**Found by.** A model tester of the fixes of clauses.

**How it showed.** The last release made a view with `WITH (NOLOCK)`. After an upgrade it still worked. A restore of that cluster's backup left it out, with a warning, and exited 0.

**Promise.** A backup brings back the views (docs/backups.md).

**Cause.** The checks of crates/sql/src/unheeded.rs spare a stored view, and a restore makes its views as new ones.

**Fix.** A view that an admin sends with an origin, as only a restore does, is judged as a stored one.

**Test.** `KF07` in tests/defects/test_fixes_of_ids.py.
