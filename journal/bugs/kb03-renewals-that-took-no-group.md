# KB03: some renewals took no group away

**Found by.** A model tester of the clients and connectors.

**How it showed.** The provider took a group from somebody who had signed in. Their session went on reading that group's closed table, if renewals came with no ID token, as OpenID Connect allows, or with a changed address. With an ordinary renewal it ended.

**Promise.** A session lasts until the provider takes away a group (docs/sharing.md).

**Cause.** In crates/server/src/oidc/renewals.rs, `ask_again` fails without an ID token and never asks UserInfo, and `renew` ignores an answer under another name. Either way the session stays.

**Fix.** Open.

**Test.** `KB03` in tests/defects/test_connectors.py.
