# KE02: a renaming narrowed a name's grants for ever

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** Of a closed table `pay`, `RENAME TO "pay2 (deleted keys)"` never ended, and wrote about 200 entries of the catalog a second.

**Promise.** A renaming that would give a table another reader is refused, or narrows the name's grants (docs/sharing.md).

**Cause.** Deleted keys have their table's grants, so narrowing that name changes nothing. `narrowing_for` in crates/catalog/src/exposure.rs asks for it again before each attempt to commit.

**Fix.** Such a name is now refused to anything but deleted keys, and a narrowing is made only if it closes the name.

**Test.** `KE02` in tests/defects/test_renamed_and_restored.py.
