# A replacement by the clock repeated a primary key

JW12. Found by a model tester of the writes.

**How it showed.** `--replace-where "seen >= now() - INTERVAL '1 hour'"` exited 0, and left a key there twice.

**Cause.** The condition was planned anew for the check of the range, that of the keys, and the deletion, each time with another `now()`.

**Fix.** A publication has one time for all three.

**Test.** `test_JW12_*`.

**Cost.** None.
