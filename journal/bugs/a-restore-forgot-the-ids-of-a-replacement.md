# KA03: a restore forgot the load ids of a replacement

**Found by.** A model tester of the core, from an earlier tester's lead.

**How it showed.** A table was replaced, loaded, and restored to before the replacement. The same load then landed again under its id. After an `UPDATE` in place of the replacement, it did not.

**Promise.** After a `RESTORE`, the ids of loads stay used.

**Cause.** `History::take_in` hands the restored table the receipts of the version that it goes back to, and not those of the table that it replaces.

**Test.** tests/defects/test_overtaken_sources.py, `KA03`.

**Open.**
