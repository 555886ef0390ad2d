# S09: a loader created a table under a name that is closed by default

**How it showed.** After REVOKE ON ALL TABLES, CREATE TABLE AS filled a name that a load could not.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only names that the catalog already knew were checked.

**Fix.** Whatever a statement creates, changes or drops is checked like a load's table, in `definitions::target`.

**Test.** `test_S09_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** Where new tables are closed, a loader needs a grant on a name before creating a table or a view of it, as for a
load.

**Who tried to break it.** A second engineer, who did not write it, tried CREATE TABLE, CREATE TABLE AS and CREATE VIEW under other spellings of names that were closed in advance, over all three
protocols. All were refused.
