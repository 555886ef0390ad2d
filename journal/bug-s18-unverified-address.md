# S18: an unverified address signed in as its owner

**How it showed.** A provider wrote `email_verified` as the text "false", and whoever typed an admin's address there was that
admin.

**Cause.** Only the boolean was refused.

**Fix.** If the claim is there, it must be true, as a boolean or as text. One that is left out is still believed, since some
companies' directories never send it; the documents say so. A refused address is recorded under the provider's subject, and
not under the address.

**Test.** `test_S18_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** None.

**Who tried to break it.** Nobody yet.
