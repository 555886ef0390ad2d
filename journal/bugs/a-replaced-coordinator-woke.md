# FD11: a replaced coordinator woke, and answered without acknowledged loads

**Found by.** A model tester of the operator's tools.

**How it showed.** The one coordinator of an embedded catalog hung, and was started elsewhere on an empty folder, under its name. The old one woke, and both served.

**Cause.** A coordinator asked the workers for their marks only if its log listed one of another name. Nothing stopped one whose name had been taken.

**Fix.** Every read asks. One that finds its name at another address refuses everything with `coordinator_replaced`, and writes nothing that could fork the log.
It does not exit, as a retired one does: its supervisor would start it again, and it would take the name back.

A query of a table that began while no worker answered does not end until one has, and says that it waits. So a count, which needs none, is not given from the old catalog. Nor is a query
that waited out the cut, and would then have read its old snapshot.

**What is left.** One that reaches only workers that are cut off with it sees just what it would if the others were down and nobody had replaced it. With a copy of everything in reach, the third
promise then requires an answer. Listings are still given with no worker, since an operator needs them in an outage.

No rule can mend that. Take a coordinator C with its embedded catalog, and a worker A that has a copy of everything. In one run B and D die. In the other they are cut off from C and A, a replacement
catches up from them, and they witness a load. C and A receive the same messages in both, so C answers in both or in neither. A lease from a quorum of witnesses would choose neither: no query with two of three hosts down.

**Tests.** tests/defects/test_replaced_coordinator.py.

**Cost.** With one coordinator too, each query sends three small requests beside its read of the catalog, and waits up to 0.2 s for two replies. With every worker down, a count waits.

## RF05: the old one stopped a replacement of another name

**Found by.** A model tester of the core. The old one woke, caught up from the mirrors and wrote an entry, and the new one then refused everything with `catalog_forked`. A restart of the old one did the same.

**Cause.** The fix above went by the name.

**Fix** (`witness/succession`). One that learns of a new coordinator only from a mirror refuses with `coordinator_replaced`. One that starts asks the others which folder their embedded catalog is, and ends if one serves from another.
A replacement that was paused just then asks the same once it has caught up from a mirror, before it writes, and gives way.

**What is left.** Two that both reach the workers, and not each other, still fork. Each sees what it would if they shared a catalog that had been rolled back, since the log does not say from which folder an entry came.
The mirrors take only one of the two histories, so the other coordinator refuses.

**Test.** `test_RF05_*`.

**Cost.** One that sleeps while another is added and their shared catalog is rolled back must be restarted. A start takes half a second more beside a paused coordinator.

## SG01, SG06: the wait for a worker's word

A model tester of that wait found that no query ended with workers over 0.2 s away, since each repeat dropped the late replies. It now waits for the first (test_far_workers.py).
The export of an empty table asked no worker, and is now refused after 3 s without one (`test_SG06_*`).

## FD11 and RF05 again: listings, and two that do not reach each other

**Found by.** This journal. A model tester of the operator's tools saw the fork in two runs of two.

**Fix.** With an embedded catalog, a listing now needs a worker's word as a count does, and is refused after 3 s without one. A coordinator that starts, and cannot reach another that its log lists,
has three workers ask that one for its folder. So the second does not start while the first serves any of them.

**Test.** `test_FD11_one_that_reaches_no_worker_*`, and `test_RF05_a_replacement_that_reaches_only_the_workers_*`.

**Cost.** No `SHOW` or `DESCRIBE` on an embedded catalog while every worker is down, unless it was started with `--trust-catalog`. The first form of the fix refused that too, which `rollback::a_cold_start_serves_nobody_*` caught. A start takes up to 1.2 s more beside a paused coordinator.

`pg_catalog` and the console's list ask no worker, since drivers read the first to connect.

## FD11: workers that are cut off with it

The old coordinator cannot tell, as is shown above. But the replacement can wait.

**Fix** (`witness/fence`). One that has filled its catalog from the mirrors acknowledges no change while a coordinator of that log is silent, and so is a worker that has not noted the change.
Its queries go on. The wait ends when those workers answer, refuse connections or are retired, or when the old coordinator's host refuses connections.

**Test.** `test_FD11_a_replacement_acknowledges_nothing_*`.

**Cost.** If a machine with the coordinator and a worker dies, changes through the replacement end with `outcome_unknown` until that worker is retired.

**What is left.** A worker that is stopped during the wait, and is started again where it reaches only the old coordinator, still vouches for that.
