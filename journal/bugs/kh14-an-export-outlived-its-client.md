# KH14: an export's query went on for 11 s after its client was cut off

**Found by.** A model tester of the clients and connectors.

**How it showed.** Every packet between a client and its coordinator was dropped during a long query. Its work stopped within 2 s for the terminal, PostgreSQL and Flight SQL, and after 11 s for `ballpark export`.

**Promise.** Disconnecting stops all work within 2 s (docs/promises.md).

**Cause.** `ClientLiveness` needs a write at each heartbeat. `export` in crates/server/src/http/export.rs writes nothing until the answer is whole, so only TCP's keepalive, after 10 s, shows the cut.

**Fix.** While an export waits for its query, the kernel probes its client each second, and two unanswered probes count as for any other way in.

**Test.** `KH14` in tests/defects/test_cut_clients.py.
