# JS07, N34: a coordinator refused queries for seconds after a cut from etcd had healed

**Found by.** A fault scenario, and then a model tester of the limits, who found the cause.

**How it showed.** After a cut of 7 s, every query was refused for 5.7 s more.

**Cause.** Every request and hedge queued on the one connection to each member, behind TCP's next retransmission.

**Fix.** A request that has had no answer for 2 s dials the silent members again. Its earlier attempts stand. A shorter keep-alive would not do, since etcd hangs up on a client that pings more often than every 5 s.

**Test.** `test_JS07_*`.

**Cost.** One handshake with each member for each request that waits so long, as in an election.
