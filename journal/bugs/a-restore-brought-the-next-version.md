# A restore of one version brought the next

**Found by.** A model tester of the operator's tools.

**How it showed.** `restore --version N` brought N's successor if a backup ended between two reads of the newest list (JO16).

**Cause.** The list was read once for its number, and again for its content.

**Fix.** It is read once, and any list must have the number that was asked for.

**Test.** `JO16` in tests/defects/test_kept_and_restored.py.

**Cost.** None.
