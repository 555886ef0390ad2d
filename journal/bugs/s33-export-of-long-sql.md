# S33: the SQL of an export was cut into tokens before it was measured

**How it showed.** 8 MiB of commas took a coordinator past 1 GiB.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The export asked whether the SQL changes tables before its length was checked.

**Fix.** The length is checked first.

**Test.** `test_S33` in `tests/defects/test_security.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, sent the same SQL by the other ways in, which [all broke](s33-long-sql-by-other-ways.md), and left [requests unfinished](unfinished-requests-take-memory.md). Both are fixed.
