# KA06: an upsert's files counted in the order given

**Found by.** A model tester of the core, from an earlier tester's lead.

**How it showed.** `ballpark load t b.csv a.csv --upsert` kept the row of `a.csv`.

**Promise.** In a load that upserts, files are in the order of their names.

**Cause.** `lake/list` sorts the files of each folder or pattern, and not those that are named one by one. The order given may be the better rule, and the manual would then have to say so.

**Test.** tests/defects/test_overtaken_sources.py, `KA06`.

**Open.**
