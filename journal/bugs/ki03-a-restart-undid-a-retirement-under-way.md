# KI03: a restart undid a retirement that was under way

**Found by.** A model tester of the operator's tools.

**How it showed.** `ballpark retire` was followed at once by `ballpark cluster restart`. The worker left the cluster while other nodes were being restarted. It was then restarted too, and joined as an ordinary worker, with no word of that.

**Promise.** `cluster restart` leaves a retired worker out (the changelog, and [KC11](a-rolling-restart-undid-a-retirement.md)).

**Cause.** `restart` in crates/ballpark/src/local/mod.rs asks once who has retired, before the first node. It starts the others without `--unless-retired`.

**Fix.** A restart starts each worker only unless it has retired, as `cluster up` does.

**Test.** `KI03` in tests/defects/test_operators_again.py. It races. Its control waits until the worker has left.
