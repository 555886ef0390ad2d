# KB18: a repeated `DELETE` reached the namesake of a lost temporary table

**Found by.** A model tester of the clients and connectors.

**How it showed.** A coordinator was paused for 150 s, so the other dropped its temporary tables. When it woke, a connection's `DELETE FROM t` was refused with "connect again". Sent again, it emptied the shared table `t`. After a query in the first one's place, both are refused.

**Promise.** The name of a temporary table that is gone does not come to mean a shared one, and confirmed data is not lost.

**Cause.** `change` in crates/server/src/postgres/session.rs counts the temporary tables before the coordinator has caught up. `note_temporary_tables` then takes their loss for that change's own doing, and expects none from then on.

**Fix.** A connection that has temporary tables counts them on the newest snapshot, and a change that fails never lowers the count. That costs each of its changes one more look at the catalog.

**Test.** `KB18` in tests/defects/test_connectors.py.
