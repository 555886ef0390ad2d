# S37: one token held every connection

**How it showed.** A reader took all the connections, and kept them once revoked, so no admin could connect.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The door had no count for each user, and never asked again.

**Fix.** The last tenth of the places, or of the file descriptors, is kept for users who have fewer than ten. Every 20 s a
connection's token is checked, and if it is no longer good the connection is closed once it is idle.

**Test.** `test_S37_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** One user can hold 9,000 connections, and not 10,000.

**Who tried to break it.** A second engineer, who did not write it, kept the connections in the middle of an exchange, which [broke it](s37-never-idle.md). That is fixed.
