# KK06: an undo after an upgrade lost an insert that was wholly passed over

**Found by.** A model tester of the fixes to rights, restores, `sync` and links.

**How it showed.** Under the last release, a load added a key by mistake, and an `INSERT .. ON CONFLICT DO NOTHING` of that key alone inserted nothing. After the upgrade, `ballpark undo` of the load succeeded, and the key had no row. It takes an upgrade within the 15 minutes in which a load can be undone.

**Promise.** An undo is refused once a later `ON CONFLICT` has passed over a change because of its rows (docs/versions.md).

**Cause.** That release wrote no entry for such a statement, so the fix of [KI04](ki04-an-undo-after-an-upgrade-lost-a-change.md) in crates/catalog/src/history.rs finds no later write.

**Fix.** Open. No load of format 18 into a keyed table can be known to be safe to undo.

**Test.** `KK06` in tests/defects/test_restores_syncs_and_links.py, if `BALLPARK_EARLIER` names that release. Its control inserts another key too.
