# A load that was in ended with a plain refusal

**How it showed.** Its reply was lost, and its file had been fetched again by the next attempt. It was told to load the file once it was whole, and the rows then counted twice.

**Found by.** A tester of the clients.

**Cause.** The last attempt's error was given as the load's, though an earlier one had no known outcome.

**Fix.** The terminal and Python then say that it may have taken effect, and give the id under which a repeat counts once.

**Test.** `test_a_load_that_fails_after_a_lost_reply_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it reran the finder's case, and was given the id. Python gives that advice also when the first attempt could
not even connect.
