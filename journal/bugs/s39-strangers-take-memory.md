# S39: connections with no token took a coordinator's memory

**How it showed.** 2,000 HTTP/2 connections that asked for a page 200 times each and read nothing took 800 MiB. Unfinished
HTTP/1 headers did much the same.

So did unfinished TLS handshakes, on either protocol.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The door counted connections, and not what they made it hold.

**Fix.** A connection with no token is *heavy* once its bytes and streams come to 16 KiB. There may be 128 such, and the next
displaces the oldest.

**Test.** `test_S39_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** During such a flood, a browser may lose its connection while it loads the console.

**Who tried to break it.** A second engineer, who did not write it, held 4,000 connections with unfinished PostgreSQL greetings, passwords and queries, pipelined requests, and finished
handshakes. Those stayed under 290 MiB. [Short headers](s39-short-headers.md) did not, and are fixed.
