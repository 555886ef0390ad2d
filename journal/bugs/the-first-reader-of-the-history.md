# The first reader of the history was told that there is none

**How it showed.** On a busy machine, a new cluster's first query of `query_history` failed with `unknown_table`, and so now and then did `test_D23_the_history_of_queries_goes_on_*`.

**Found by.** That test.

**Cause.** The first load of the history makes the table, and a reader waited a second for it.

**Fix.** While there is no table, a reader waits up to 5 s for their own coordinator's load. If that is not enough, the next query finds it.

**Test.** `test_the_first_reader_of_the_history_*` in tests/defects/test_remnants.py.

**Cost.** Such a query's first line can be that late.

**Who tried to break it.** A tester who did not write it paused every worker of a new cluster. The first reader was told `unknown_table` after 5.3 s, and the next, once they had woken, was answered.
