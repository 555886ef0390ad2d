# FD11: a replaced coordinator woke, and answered without acknowledged loads

**Found by.** A model tester of the operator's tools.

**How it showed.** The one coordinator of an embedded catalog hung, and was started elsewhere on an empty folder, under its name. The old one woke, and both served.

**Cause.** A coordinator asked the workers for their marks only if its log listed one of another name. Nothing stopped one whose name had been taken.

**Fix.** Every read asks. One that finds its name at another address refuses everything with `coordinator_replaced`, and writes nothing that could fork the log.
It does not exit, as a retired one does: its supervisor would start it again, and it would take the name back.

**What is left.** One that reaches no worker still gives the answers that need none, such as a table's count. All that it sees is what it would see if its workers were down and
nobody had replaced it, and then those answers are right. So they can only be refused in both cases, which was not done.

**Tests.** tests/defects/test_replaced_coordinator.py.

**Cost.** With one coordinator too, each query sends three small requests beside its read of the catalog, and waits up to 0.2 s for two replies.
