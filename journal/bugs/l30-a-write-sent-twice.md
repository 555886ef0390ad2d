# L30: a write was sent twice

**How it showed.** `; INSERT`, or in Python an INSERT after a nested comment, ran again when its reply was lost.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The clients repeated whatever did not begin like a write.

**Fix.** They repeat only what is known to read, and both grammars end a comment in the same place. The error for a lost reply says that the write may have taken
effect.

**Test.** `test_L30_` in tests/defects/test_lake.py, and a unit test in server/text.rs.

**Cost.** In Python, a query that begins with a nested comment does not move to another coordinator.

**Who tried to break it.** A second engineer, who did not write it, hid writes behind WITH, parentheses, EXPLAIN and comments, and
killed coordinators under the terminal and Python. Nothing was written twice, but Python's error invited a repeat
(bug-a-lost-reply-called-transient.md).
