# `AT` read the table that has a name now, and not the one that had it

**How it showed.** A table was built beside another and swapped in by renaming. With the snapshot of an earlier answer, `AT` and `RESTORE` took the unfinished table.

**Found by.** Two model testers (JW19, JP03).

**Cause.** The present bearer of a name was taken whenever it had existed, so that a renamed table could be read by its new name.

**Fix.** A version is found by the name that it had. The new name stands in only if no other table is known to have had it, which a renaming notes, since the other's versions may be forgotten first. `DESCRIBE HISTORY` lists just the versions that its name finds. A table that lives on under another name is read only if both names have the same readers, because all that follows from grants goes by the name in the query.

**Test.** `JW19` and `JP03` in tests/defects, `names_that_were_swapped` in test_versions_in_doubt.py, and the model.

**Cost.** A swapped-in table's versions from before the swap are found only by the name that it then had.
