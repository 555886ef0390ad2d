# KB22: `sync --upsert` applied an older file after a newer one

**Found by.** A model tester of the clients and connectors.

**How it showed.** A writer put files of changes into a folder in the order of their names, each by a renaming, while `sync --upsert --every` ran. With 3,000 files there, 5 of 553 keys ended at their older value for good, and nothing was said. With a version column, all are right.

**Promise.** Of several changes to a key the last counts, and files are in the order of their names (docs/keys.md).

**Cause.** A local folder is read in many calls and in no order (crates/lake/src/list/folder.rs), so a listing can have a new file and lack one that came before it. `catch_up` in crates/ballpark/src/client/load/sync.rs loads that one at its next look, though the table has had a later name.

**Fix.** A feed is listed twice, and the second listing is cut after the last name of the first. All files before that one were there when the second began. Refusing a file that comes after a later name would have stopped feeds with a folder for each partition.

A feed may be in order only within each partition's folder, and the folders before the last are still written during the second listing. So while a listing brings a new file, another follows, cut in the same way within each folder of the next level.

**Cost.** One more listing at each look, and at most one for each level of folders.

**Test.** `KB22` in tests/defects/test_connectors.py, and the unit test in sync.rs. The race among several folders has not been made to show.
