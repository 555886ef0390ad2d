# An idle cursor kept a coordinator from stopping

**How it showed.** It waited without limit for the session to fetch the rest. So it did for one that had sent part of an exchange.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A connection that is owed rows was never sent away.

**Fix.** Once the coordinator is stopping, any connection that sends nothing for 10 s is.

**Test.** `test_an_idle_cursor_` in tests/defects/test_runaways.py. It ended by sending COMMIT to the coordinator that it had seen stop, so it could never pass. It now only closes the connection.

**Cost.** A client that pauses for longer loses the rest of its result, with an error.

**Who tried to break it.** A tester who did not write it stopped a coordinator under three sessions. One fetched every 4 s, and got all of its 300,000 rows. An idle cursor and
an idle transaction got an error, the transaction's new table was gone, and the coordinator ended after 14 s.
