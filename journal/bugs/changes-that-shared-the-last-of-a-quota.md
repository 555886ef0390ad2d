# Changes at one moment could each take the rest of a quota

**Found by.** It was in the manual, as N15.

**How it showed.** Loads through several coordinators together took a user beyond their `private_quota`.

**Cause.** The quota was checked before the commit, and only loads through one coordinator took turns.

**Fix.** The one way to commit also checks it, between the version that the entry lands on and the next.

**Test.** tests/defects/test_no_new_readers.py.

**Cost.** A change to a private or temporary table is checked by the catalog's rules and applied in memory once more.
