# REVOKE FROM ALL said "done" and closed nothing

**How it showed.** ALL is everybody in ALTER USER, but a REVOKE from ALL left the table open.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** It was taken for a user's name.

**Fix.** It is refused, with advice, since it could mean PUBLIC or every grantee.

**Test.** `test_a_revoke_from_all_does_not_pretend_to_close_a_table` in `tests/defects/test_sharing.py`.

**Cost.** A user or group called `all` is written in quotes.

**Who tried to break it.** A second engineer, who did not write it, tried seven other ways to name the grantee. [Five closed nothing](revoke-of-another-spelling.md), and are now refused.
