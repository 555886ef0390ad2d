# S18: an unverified address signed in as its owner

**How it showed.** A provider wrote `email_verified` as the text "false", and whoever typed an admin's address there was that
admin.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only the boolean was refused.

**Fix.** If the claim is there, it must be true, as a boolean or as text. For one that is left out, see
[its own bug](s18-no-word-on-the-address.md). A refused address is recorded under the provider's subject, and
not under the address.

**Test.** `test_S18_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, signed in with a null and a number for the claim, an address in capitals, and a list of addresses. All were refused.
