# KH01: a group that was lost during an outage was never taken away

**Found by.** A model tester of the clients and connectors.

**How it showed.** The provider took a user out of `hr` while two of etcd's three members were down. After they were back, the session went on reading a table of `hr`, through the renewals that followed. With an embedded catalog and its workers paused, the session ended, but the user's view of that table went on sharing it.

**Promise.** A session lasts until the provider takes away a group, and a loader's view shares only while its author may read its tables (docs/sharing.md).

**Cause.** `renew` in crates/server/src/oidc/renewals.rs keeps the smaller list of groups before `heed_provider` has succeeded, and only logs a failure. At the next renewal `groups == had`, so nothing is recorded. Where `record_sign_in` fails after its commit, `renew_groups` is never reached, and `has_former_groups` would bar a second try.

**Fix.** The smaller list is kept only once the catalog has been told, so each later renewal shows the loss again. A view also loses, at each review, the groups that its author's last recorded sign-in lacks.

**Test.** `KH01` in tests/defects/test_cut_clients.py.
