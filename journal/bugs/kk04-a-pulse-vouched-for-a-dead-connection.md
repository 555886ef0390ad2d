# KK04: a pulse vouched for a dead connection

**Found by.** A model tester of the fixes to rights, restores, `sync` and links.

**How it showed.** The open connections to all workers lost their packets, as when a firewall forgets them, and new ones passed. A query took 5.5 s, in some runs without saying `waiting`. On 242eba6c it says so after 0.8 s, and ends after 2.3 s. The answer was right.

**Promise.** A query that an outage holds up says `waiting` within 3 s (docs/promises.md).

**Cause.** `send_pulse` in crates/transport/src/link.rs asks again on a new connection after 100 ms. That is answered, so the link never hangs up, and requests wait on the old connection until the kernel gives it up.

**Fix.** Open. A pulse that stays unanswered on the requests' connection, with no byte received there, could have it dialled again.

**Test.** `KK04` in tests/defects/test_restores_syncs_and_links.py. Its control drops nothing. It passes on 242eba6c.
