# KH13: a restored view shared by a group that its author had lost

**Found by.** A model tester of the clients and connectors.

**How it showed.** A loader who came by OpenID Connect shared a table of `hr` through a view. After a backup the provider took the group away, and the view stopped sharing. A whole restore into the same cluster made it share again, with no warning, and renewals did not stop it. The view of a token's user stays closed, as does one under `NOLOGIN`.

**Promise.** A loader's view shares only while its author may read its tables (docs/sharing.md), and a restore never opens what was closed (docs/backups.md).

**Cause.** A view carries which of its author's groups have lapsed, and the backup has that as it was. `renew_groups` in crates/write/src/access/directory.rs runs only at a sign-in or a further loss. The restore does not compare the view with the author's last sign-in, which the catalog has.

**Fix.** A view is stored without the groups that its author lacked at their last sign-in to this cluster.

**Test.** `KH13` in tests/defects/test_cut_clients.py.
