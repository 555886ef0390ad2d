# H26: storing the rows of a statement ignored its timeout and its client

**How it showed.** With its worker paused, `INSERT INTO z SELECT 2` outlasted a `statement_timeout` of 1 s. Storing also went on for a client that was out of reach.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Only the query was raced against those, so that `timeout` would always mean that nothing had changed.

**Fix.** Storing is too, up to the moment when the commit begins. That is never cut short.

**Test.** `test_storing_a_statements_rows_ends_at_its_timeout_*` in `tests/defects/test_runaways.py`.

**Cost.** A statement whose client comes back stores its rows again from the start. What it had built is left to the sweep.

**Who tried to break it.** A second engineer, who did not write it, sent 1,536 INSERTs and CREATE TABLEs with limits of 20 to 600 ms through two coordinators, while workers were paused. The 643 that ended with `timeout` left no row, and the others left all of theirs once.
