# S37: a revoked token kept its connections by never being idle

**How it showed.** 9,000 connections that had each sent a Parse and never a Sync outlived their token, and left everybody else ten places.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A guest was only asked to leave, once it had nothing under way.

**Fix.** While about half of the places are taken, it is also evicted.

**Test.** `test_S37_a_revoked_token_does_not_keep_*` in `tests/defects/test_sharing.py`.

**Cost.** On so crowded a coordinator, a query is cut off when its token is revoked or its session expires.

**Who tried to break it.** A second engineer, who did not write it, held 9,100 connections of a revoked token in a transaction, with a cursor, and in the middle of a
message that came a byte at a time. In each case another user got all of 200 places 40 s later.
