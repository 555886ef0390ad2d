# Signing in skipped four steps of OpenID Connect

The client's secret was not encoded, so one with a `+` or a `%` was refused by strict providers. UserInfo was never asked, so a provider that keeps addresses or groups out of its ID tokens let nobody in.
An ID token with another client's `azp`, or an `nbf` in the future, was accepted.

All four are mended in `server/oidc.rs`. If UserInfo fails and only the groups were wanted of it, the user signs in without groups.

The `openidconnect` crate was looked at and not taken. It leaves `azp` to its caller, and what it would replace is about 90 lines: discovery, the code's exchange, and calls of `jsonwebtoken`, which checks the signatures.
Even with no default features, 4.1.2 brings 37 crates, among them a second implementation of RSA and of the elliptic curves. It also changes the features of three crates under DataFusion
(`getrandom` 0.2 and 0.4, and `subtle`), by `cargo tree` before and after, so all of that would be compiled again.

**Tests.** `tests/clients/test_strict_provider.py`.
