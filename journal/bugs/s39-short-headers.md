# S39: strangers took memory with hundreds of short headers

**How it showed.** 4,000 HTTP/2 connections with no token, of 2 KB each, took a coordinator of 512 MiB past 600.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** One byte can stand for a header, and only bytes and streams were weighed.

**Fix.** Headers are weighed too.

**Test.** `test_S39_strangers_with_hundreds_*` in `tests/defects/test_sharing.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, broke it by sending the same headers as trailers: 4,000 connections of 4 KB each took a coordinator of
512 MiB to 1,300. With headers that were never finished, or long values from HTTP/2's table, it peaked at 515 to 540, its own code included.
