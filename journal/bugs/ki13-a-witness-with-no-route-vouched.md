# KI13: a witness that had no route to the coordinator vouched for a rollback

**Found by.** A model tester of the operator's tools.

**How it showed.** While the coordinator was down, one of three workers was cut off from it, so that connections failed at once with "no route to host". The coordinator came back and took a load. It and the other two workers were stopped, and its disk and one worker's were put back. The cut healed, and they started without the third. The count was 1,000 for 1,005.

**Promise.** A witness that was paused or cut off does not end the wait of a cold start (the changelog, and deploy/README.md).

**Cause.** `Contact::note_failure` in crates/metastore/src/witness/contact.rs takes any prompt failure for a refusal by the coordinator's host. It goes by the time, and not by the error. It is what the fix of W09 left.

**Fix.** After a prompt failure the worker connects to that address itself. Only a refusal or an answer shows that the host is in reach.

**Test.** `KI13` in tests/defects/test_operators_again.py. The cut is that of sickness.c. Its control pauses the worker instead.
