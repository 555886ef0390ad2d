# KF05: a change that reached nobody counted as sent

**Found by.** A model tester of the fixes of Python's changes. The last release does not have it.

**How it showed.** An `INSERT` failed because the connection was refused. Once the coordinator was back, the same `Query` said that it had been sent already and might have taken effect.

**Promise.** A change that is known to have changed nothing can be asked for again, as after any other plain failure.

**Cause.** `_send_once` in python/ballpark/_client.py counts every `unreachable` as in doubt, though `_send` knows which never began.

**Fix.** With [Python's changes](python-ran-a-change-at-each-asking.md).

**Test.** `KF05` in tests/defects/test_fixes_of_ids.py.
