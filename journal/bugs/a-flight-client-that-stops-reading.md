# A Flight client that stopped reading was never disconnected

**How it showed.** A notebook fetched one row of a large answer by ADBC, and went idle. Its answer was held for ever, and its coordinator, once sent SIGTERM, refused new clients and never stopped.

**Found by.** A tester of the clients.

**Cause.** The kernel was left to notice a client that reads nothing for 30 s. Under HTTP/2 the client's library goes on reading the socket, and only gives the stream no room.

**Fix.** Every reply is handed over in pieces of 32 KiB, and a stream that takes none for half an hour, or for 30 s once its coordinator is stopping, is reset (`server/uptake.rs`). The connection's other streams go on.
A coordinator that is stopping closes a connection 30 s after its last stream has ended.

**Test.** `test_a_flight_client_may_read_slowly_*` in `tests/defects/test_memory.py`.

**Cost.** Each byte of a streamed reply is copied once more. A Flight client that pauses for that long in the middle of an answer gets an error.

**Who tried to break it.** A tester who did not write it read large answers slowly but steadily, and broke it: PyArrow readers that took a batch every 0.25 s or less
often were reset, and so were two of eight ADBC readers. All had finished before the fix. Those libraries buffer megabytes, and give more room only once much of that is
read. A query that had nothing to send for 40 s was answered.

A second engineer, who did not write it, then read a batch every 0.7, 5 and 45 s, and got every row. Stalled streams were reset once their token was revoked, and one held
a stopping coordinator for 31 s. The test that was replaced had been right, and what it asked of a stalled stream is now the one that is expected to fail. It had also
read one stream beside a stalled one, and that is back.

**After that (W60).** A slow reader cannot be told from one that has stopped, so neither is cut off at 30 s. But an answer of over a megabyte that has not been taken in 20 s moves to the disk, and is sent from
there (`server/held.rs`). If the disk refuses it, it stays. `test_answers_that_a_flight_client_stops_reading_*` shows that its user is no longer refused, and that every row still comes.
