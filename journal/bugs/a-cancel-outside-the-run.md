# A PostgreSQL cancel was heard only while a statement ran

**How it showed.** A cancel that came while a statement was described, between two of a batch, or while rows were sent, was dropped. The query then ran on for hours, and Ctrl-C in `\copy` wrote all the rows.

**Found by.** A tester of the clients.

**Cause.** The connection listened for it only during the run itself, and each run forgot those that came before.

**Fix.** It listens from the first message of an exchange until it is ready again (`postgres/cancel.rs`). Describing, running and sending all heed it.
A `COMMIT` does not, nor does the first piece of a reply, since a change may have taken effect by then.

**Test.** `test_a_cancel_ends_rows_that_are_being_sent` and `test_a_cancel_between_the_messages_of_a_statement_is_not_forgotten` in `tests/defects/test_edges.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it cancelled some 200 inserts and reads at random moments. Each insert was stored exactly if it was acknowledged, and no answer came short without an error. But after psycopg's `executemany`, a cancel on the idle connection failed the next statement.
