# Two restores could not be finished

**Found by.** A model tester of the operator's tools.

**How it showed.** A lowered `private_quota` stopped a restore at the admin's private table (JO09). After the next backup, the same command did not finish a restore that was broken off (JO10).

**Cause.** The backup's settings bound the restore's own loads. The command took the newest version before it looked for its note.

**Fix.** A restore's loads have no quota. The command looks for its note under each version, and says which it goes on with.

**Test.** `JO09` and `JO10` in tests/defects/test_kept_and_restored.py.

**Cost.** One request for each version of the place.
