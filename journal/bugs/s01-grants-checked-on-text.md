# S01: a loader read any closed table

**How it showed.** A loader wrote a closed table's name with an escape, inside a string, in a view or an INSERT, and read the
table.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Grants were checked on the statement's text. That was then printed, wrapped in a subquery and parsed again. One
level too deep for PostgreSQL's grammar, it was given to DuckDB's, which ends the string elsewhere.

**Fix.** A statement is planned on a snapshot as its caller sees it (`catalog/viewer`), and each name is checked where the
planner resolves it, each time that it is planned. Views, INSERT and CREATE TABLE AS put one syntax tree inside another. A
view is checked on the very text that is stored. A statement that is too deep for one grammar is not tried in the other.
UPDATE and DELETE, which only admins run, still print their expressions.

**Test.** `test_S01_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** None. A statement that only DuckDB's grammar found shallow enough is refused.

**Who tried to break it.** A second engineer, who did not write it, named a closed table in a dozen ways as a loader (CTEs of its name, VALUES, LIKE, quotes, a default).
All were refused.
