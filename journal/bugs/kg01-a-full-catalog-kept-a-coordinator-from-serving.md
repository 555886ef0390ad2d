# KG01: a full catalog keeps a restarted coordinator from serving

**Found by.** A model tester of the core, on an etcd with a small quota.

**How it showed.** While changes failed with `catalog_full`, a coordinator was killed and started. It refused every query with `catalog_unavailable`, and said that the catalog had no quorum, though all three members were up. The other coordinator still answered. `ballpark cluster restart` with a larger quota restarts the members, and then stops in the same way at the first coordinator. It serves again once the alarm is disarmed.

**Promise.** Under `catalog_full`, queries go on (deploy/README.md). A query reaches exact while the catalog has a quorum.

**Cause.** `recover` in crates/metastore/src/witness/doubt.rs confirms the catalog only after `enrol` has appended an entry, and waits out `catalog_full` there. Until then a query gets the refusal that is meant for a lost quorum.

**Fix.** Open.

**Test.** `KG01` in tests/defects/test_core_under_strain.py.
