# KG01, KG03: a full catalog kept a coordinator from starting, and refused changes slowly

**Found by.** A model tester of the core, on etcd with a small quota.

**How it showed.** Queries go on beside a full catalog, but a coordinator that was restarted then never served (KG01). Six changes at once were refused over 30 s (KG03).

**Cause.** A coordinator served only once it had written the entry with which it begins. Each change asked etcd's members for 5 s, while it had its coordinator's turn, though the alarm is the whole cluster's.

**Fix.** A coordinator that the catalog lists already, at the same address, serves once it has made sure of the log. It owes that entry, and writes it before any other of its own, which is all that telling forks apart needs. The first member to say that it is full ends the request.

**Test.** `test_KG01_*` and `test_KG03_*` in tests/defects/test_core_under_strain.py.

**Cost.** None. A new coordinator, or one at a new address, still waits for room, since the others could tell it of no change or cancel.
