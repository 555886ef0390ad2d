# S18: an address was believed if the provider said nothing of it

**How it showed.** Where a provider sends no `email_verified`, whoever chose an admin's address there was that admin.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only a claim that was there had to be true.

**Fix.** It must be there, unless the coordinators have `--oidc-trust-email`. Even then a `false` is refused. That flag and the names of the claims are
part of the key that signs sessions, so no session outlives the terms on which it was given.

**Test.** `test_an_address_that_the_provider_does_not_vouch_for_is_refused` and `test_S18_a_provider_that_is_trusted_*` in `tests/defects/test_sharing.py`.
The provider of `tests/clients/test_sign_in.py` sends no such claim, so its cluster now has the flag.

**Cost.** Everybody signs in again after the upgrade. With such a provider nobody can until the flag is given, and the refusal says so.

**Who tried to break it.** A second engineer, who did not write it, signed in with an admin's address under 18 sets of claims, with and without the flag: NULL, numbers,
lists, texts and other spellings. Only a true claim let one in, or with the flag a missing one.
