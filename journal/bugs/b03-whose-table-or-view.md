# B03: a transaction could not tell which table or view its statement had made

**How it showed.** A `ROLLBACK` dropped another client's view of the same name and definition, if that was older than the history, or if its own `CREATE VIEW` had
been cancelled. A plain `CREATE TABLE` that was cancelled in its commit left its table.

**Found by.** Testers of the fixes for [views](a-rollback-dropped-anothers-view.md) and [tables](a-rollback-and-a-race.md).

**Cause.** Rows had a load id, and these had nothing but their name and text.

**Fix.** The statement's random id gives its entry's nonce, and a coordinator remembers the nonce that made each view and empty table for as long as that exists. Only
a transaction asks, and it ends with its coordinator, so nothing more is stored. A statement that failed is withdrawn as a load is. What cannot be proved to be
the transaction's own stays, with `not_rolled_back`. That covers an `OR REPLACE` that raced, and so took the place of another's view.

**Test.** `test_a_rollback_drops_no_view_*` in tests/defects/test_remnants.py, `test_B03_*` in test_lake.py, and `a_statement_is_known_by_what_it_made_*` in the catalog.

**Cost.** One more entry for a `CREATE TABLE` that is cancelled. A coordinator that falls behind by the whole history forgets the makers, and its open transactions' views then stay.

**Who tried to break it.** A tester who did not write it ran 990 transactions that made a table or view, against cancels and a rival of the same name, with a
history of a second or two. No rival's was dropped, and none of their own stayed but after a raced `OR REPLACE`, which said so.
