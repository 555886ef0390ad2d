# S21: the session of a user in many groups failed in psql

**How it showed.** With 200 groups, the PostgreSQL port closed the connection without a word.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A password was limited to 4 KiB, and a session to nothing.

**Fix.** Every way in takes a token of 12 KiB. A session that would be longer keeps only the groups that the catalog names,
and if that is too long still, signing in says so.

**Test.** `test_S21_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** Such a user must sign in again to gain from a group's first grant.

**Who tried to break it.** A second engineer, who did not write it, used a session of 12,079 bytes, and one of 600 groups with accents, over all three protocols. Both worked.
