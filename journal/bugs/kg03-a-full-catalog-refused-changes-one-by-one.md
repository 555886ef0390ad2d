# KG03: a full catalog refuses changes one by one, at 5 s each

**Found by.** A model tester of the core, on an etcd with a small quota.

**How it showed.** Eight inserts were sent at once to one coordinator. They failed with `catalog_full` after 10, 15, 20 and up to 47 s. So the wait grows without limit if changes come more often than every 5 s.

**Promise.** A change fails with `catalog_full` (deploy/README.md). [That fix](../a-full-catalog.md#the-message) was to end a load's long wait. No document gives a time.

**Cause.** `ask` in crates/catalog/src/log/etcd.rs notes that etcd is full, but goes on asking until its 5 s are over. `append_if` in crates/catalog/src/catalog.rs holds the coordinator's turn meanwhile, and only a lost quorum fails those that wait for it together.

**Fix.** Open.

**Test.** `KG03` in tests/defects/test_core_under_strain.py.
