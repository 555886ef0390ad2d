# S13: a revoked token fetched from its cursors

**How it showed.** An open PostgreSQL connection went on fetching after its token was revoked.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The token was checked only when a statement was run.

**Fix.** It is checked before each further piece of a cursor or a portal.

**Test.** `test_S13_*` in `tests/defects/test_security.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried binary and unbegun cursors, a prepared statement and a Flight ticket, after a revocation and after a shutting out. All were refused.
