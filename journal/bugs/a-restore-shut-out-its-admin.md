# A restore shut out the admin who ran it

**How it showed.** The original had `max_queries = 0` for `admin`. The new cluster's first token has that name too, and was refused from the restore's first step on.

**Found by.** A tester of the operator's tools.

**Cause.** Only `ALTER USER` checked for that.

**Fix.** The restore checks too, before it changes anything, and says what to set first.

**Test.** `test_a_restore_does_not_shut_out_*` in tests/defects/test_sharing.py.

**Cost.** That refusal.

**Who tried to break it.** A tester who did not write it restored a limit of 0 for that admin, for `PUBLIC` and for another user, and a limit of 1. The first two
were refused, and went through once the advice was followed.
