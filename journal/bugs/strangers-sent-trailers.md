# Strangers took memory with trailers

**How it showed.** 4,000 HTTP/2 connections with no token, of 4 KB each, took a coordinator of 512 MiB to 1,280.

**Found by.** A tester who tried to break [the weighing of short headers](s39-short-headers.md).

**Cause.** Only a request's own headers were weighed. Its trailers are decoded too, and kept for as long as the reply waits.

**Fix.** A stranger's frames are followed as they are read (`weight.rs`). One that sends over 64 bytes of trailers loses its connection. Unfinished headers and frames of data are weighed as well.

**Test.** `test_strangers_with_trailers_*` in `tests/defects/test_sharing.py`.

**Cost.** None. No route reads trailers.

**Who tried to break it.** A second engineer, who did not write it, sent trailers of 64 bytes, trailers in continuations and with the reserved bit set, unfinished headers, and floods of empty and one-byte frames of data. A coordinator of 512 MiB peaked at 409. But 4,000 unfinished `PUSH_PROMISE` frames, which this fix does not weigh, took it to 535, as they did before, and to 580 beside short trailers.
A stranger who sends such a frame now loses the connection: `test_a_stranger_who_begins_a_push_promise_*`.

A second engineer, who did not write it, sent one as the first frame, byte by byte, padded, and with only its head. Each lost the connection.
