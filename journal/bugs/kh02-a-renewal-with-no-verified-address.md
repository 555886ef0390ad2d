# KH02: a renewal with no verified address took no group away

**Found by.** A model tester of the clients and connectors.

**How it showed.** The provider's renewals lacked `hr`, and also lacked `email` or `email_verified`, or had the latter false. The session kept the group.

**Promise.** A session lasts until the provider takes away a group (docs/sharing.md).

**Cause.** `ask_again` in crates/server/src/oidc/renewals.rs fails in `identity`, which applies the rules of a sign-in. That is neither a refusal nor an answer. `answered` has been set by then, so the hour of silence never runs out either. By the code, the same holds for an ID token that does not verify, and for a UserInfo that keeps failing.

**Fix.** A renewal is of the same subject, and need not repeat the address. One that says that the address is unverified ends the session. One that cannot be used no longer counts as an answer, so an hour of those ends it too.

**Test.** `KH02` in tests/defects/test_cut_clients.py.
