# A sign-in that nobody could ask about lasted for 12 hours

**Found by.** It was a known limit, W31. A model tester of the clients found KB03.

**How it showed.** With no refresh token, or after its coordinator's restart, somebody whom the provider had disabled kept their session. A renewal with no ID token, or with a new address, took no group away (KB03).

**Cause.** A session lasted unless a renewal was refused, and only an ID token under the same name was heeded.

**Fix.** A session outlasts its ID token only while the process that has its refresh token has been neither restarted nor retired. An hour with no answer counts as a refusal, and so does a new address. With no ID token, the groups come from UserInfo.

**Test.** tests/clients/test_strict_provider.py.

**Cost.** Such users sign in again sooner. Each start of a coordinator that has a provider adds some 50 bytes to the catalog. While a coordinator is down and not retired, its sessions last unasked, so that its death ends nobody's query. Views still lend for 30 days (W33), since [a refusal is also what a logout gives](../shutting-a-person-out.md).
