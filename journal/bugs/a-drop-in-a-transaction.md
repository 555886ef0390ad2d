# A DROP inside a transaction lost its table

**How it showed.** The check of the promises ran `BEGIN; DROP TABLE t; ROLLBACK`, and the rows were gone. So were a column's.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only INSERT, UPDATE and DELETE were refused in a transaction.

**Fix.** So are ALTER TABLE, and the DROP of a table that has rows. What loses no rows still runs, since drivers open transactions
unasked, and [a ROLLBACK then fails](a-rollback-that-undid-nothing.md).

**Test.** `test_nothing_that_loses_rows_runs_in_a_transaction` in tests/defects/test_lake.py.

**Cost.** Such statements need autocommit.

**Who tried to break it.** A second engineer, at `b4997f4`, sent 35 forms by both protocols: comments, quoted names, leading semicolons, CTEs, EXPLAIN ANALYZE,
COPY, OR REPLACE, savepoints and chained commits. **One got through:** a name in backticks with a quote in it. ``BEGIN; DROP TABLE `it's` `` drops the table,
and ``ALTER TABLE t DROP COLUMN `it's` `` the column. The ROLLBACK then fails. `text::tokens` cannot read such a statement though the planner can, so `tag` gives a bare `DROP` or `ALTER`.
Also, with no BEGIN, `DROP TABLE t; SELECT nope` in one message leaves the table dropped, where PostgreSQL would roll it back.

**The second fix.** `tag` now reads a statement's first words as `verb` does, as far as they can be read, in `text::first_words`. It costs nothing.
`test_nor_does_what_postgresql_could_not_read` shows it. A third engineer sent ten kinds of change in a transaction, in one message and before one Sync. None that loses rows ran after BEGIN,
but views and grants did, and everything did in a batch. [The rule was replaced](a-batch-that-failed-half-way.md).
