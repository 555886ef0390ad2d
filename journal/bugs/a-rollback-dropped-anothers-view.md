# A rollback dropped a view that another client had made

**How it showed.** Two clients ran `CREATE VIEW IF NOT EXISTS` with one definition. One was told that it had made the view, and the other's ROLLBACK dropped it: 18 races of 150.
`CREATE OR REPLACE VIEW` did the same without a race.

**Found by.** An engineer who tried to break [the fix for tables](a-rollback-and-a-race.md).

**Cause.** A transaction took any view with its own definition for its own.

**Fix.** It keeps no view that its statement only found. It drops none that the history shows to have been made twice, and says `not_rolled_back`.

**Test.** `test_a_rollback_drops_no_view_*` in tests/defects/test_lake.py.

**Cost.** None. A second making is seen only for as long as the history is kept.

**What was left.** That cost, and a `CREATE VIEW` that was cancelled. [Both are mended](b03-whose-table-or-view.md).

**Who tried to break it.** A tester who did not write it rolled back views made in five forms, and all went. After 15 s with a history of 4 s they went too, and
so did one that another client had made again alike, which is the cost above. The race was not tried again.
