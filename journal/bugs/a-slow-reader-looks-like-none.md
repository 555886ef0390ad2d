# A slow reader looks like one that reads nothing

CA42. Found by a model tester of the clients. It is open.

**How it shows.** A PostgreSQL client that streams 20 to 100 short rows a second is cut off after 30 s.

**Cause.** The protocol has no acknowledgements, so all that a coordinator sees of reading is TCP's window. The client's kernel reopens a full one only once a segment's worth, and a share of its buffer, is free.
On loopback that is at least 64 KiB, which takes about a minute at 50 rows of 22 bytes a second. Until then the client sends just what one that reads nothing does. No rule can cut that one off at 30 s, as is promised, and keep this one.

**Tried.** Half an hour for a client whose machine answers (`285b985a`). The slow reader got its answer, but that broke the promise, and it was undone.
More time only for a client that has been seen to read after a stall would not help here, since the first stall is already too long.

**The socket's own progress** was measured on loopback, with a reader that takes 16 KiB at a time. The sender saw more bytes acknowledged only after each 96 to 128 KiB that were read.
With a send buffer of 4 KiB, with segments of 536 or 1,400 bytes, or with both, it was 48 to 128 KiB: the buffer that hides the reading is the client's. At 20 short rows a second, one such read alone lasts for 37 s.

**Test.** `test_a_client_that_reads_slowly_*` in `tests/defects/test_driver_idioms.py` is expected to fail.
