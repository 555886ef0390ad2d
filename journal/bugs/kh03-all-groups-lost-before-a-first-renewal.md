# KH03: the loss of all groups before the first renewal was passed over

**Found by.** A model tester of the clients and connectors.

**How it showed.** A provider leaves out `groups` when there are none. A user who lost them all between their sign-in and its first renewal kept them. One who lost them after it did not. It was an earlier tester's lead.

**Promise.** A session lasts until the provider takes away a group (docs/sharing.md).

**Cause.** `has_given_groups` in crates/server/src/oidc/renewals.rs begins false at each sign-in, so such a provider looks like one that gives no groups at renewals. Its renewals for other users would tell the two apart.

**Fix.** A sign-in that has groups is renewed once before its session is given out. That shows whether renewals tell the groups. If it fails, they are taken to.

**Cost.** One more request to the provider for each sign-in.

**Test.** `KH03` in tests/defects/test_cut_clients.py.
