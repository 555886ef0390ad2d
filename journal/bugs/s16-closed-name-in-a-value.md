# S16: a closed table's name in a value forbade an INSERT

**How it showed.** `INSERT ... VALUES ('payroll is late')` was forbidden, and a closed name with no ASCII letter forbade all
but queries.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A statement that is no query was taken to use every word in its text.

**Fix.** As for [S01](s01-grants-checked-on-text.md).

**Test.** `test_S16_*` in `tests/defects/test_security.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, used the closed name as a column, an alias, a CTE and a comment, in INSERTs and a view, over all three protocols. All ran.
