# S14: readers were told the names of closed tables

**How it showed.** SHOW GRANTS listed them, and "did you mean" suggested them.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Neither looked at the grants.

**Fix.** SHOW GRANTS lists what its caller may read. Advice names only what the snapshot's viewer may read, or with no
viewer, what everybody may.

SHOW VIEWS leaves out the SQL of a view that names something closed.

**Test.** `test_S14_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, looked in `pg_views`, `pg_class`, `pg_get_viewdef`, the status and SHOW. Only EXPLAIN of a
view that just picks columns named its table: see `bug-plan-names-the-table-of-a-view.md`.
