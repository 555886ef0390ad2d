# S10: a user who was shut out still exported tables

**How it showed.** With `max_queries` at 0, a user could export, load, save and fetch from cursors, and an admin back up and
retire workers.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only the admission of queries looked at the setting.

**Fix.** Every HTTP route, every list of tables and every FETCH refuses such a user, and so does signing in. Statements,
loads and exports look again at the latest catalog. An admin's ALTER USER that would shut out that admin is refused, since
nobody might be left to undo it.

**Test.** `test_S10_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** None. The other routes go by what their coordinator knows, which may be half a second old.

**Who tried to break it.** A second engineer, who did not write it, tried export, import, saving, `/metrics`, listings and CREATE VIEW on two coordinators, and
PostgreSQL. All were refused.
