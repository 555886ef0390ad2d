# KB22: `sync --upsert` applied an older file after a newer one

**Found by.** A model tester of the clients and connectors.

**How it showed.** A writer put files of changes into a folder in the order of their names, each by a renaming, while `sync --upsert --every` ran. With 3,000 files there, 5 of 553 keys ended at their older value for good, and nothing was said. With a version column, all are right.

**Promise.** Of several changes to a key the last counts, and files are in the order of their names (docs/keys.md).

**Cause.** A local folder is read in many calls and in no order (crates/lake/src/list/folder.rs), so a listing can have a new file and lack one that came before it. `catch_up` in crates/ballpark/src/client/load/sync.rs loads that one at its next look, though the table has had a later name.

**Fix.** A feed is listed twice, and the second listing is cut after the last name of the first. All files before that one were there when the second began. Refusing a file that comes after a later name would have stopped feeds with a folder for each partition.

**Cost.** One more listing at each look.

**Left.** In such a feed the folders before the last are still written during the second listing, and the race remains there. A version column ends it.

**Test.** `KB22` in tests/defects/test_connectors.py.
