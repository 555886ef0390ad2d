# KH07: a load waited on a dead connection while another answered

**Found by.** A model tester of the clients and connectors.

**How it showed.** Two coordinators had one address, as with the Kubernetes service. The one that had the load was paused, and `ballpark load` was still waiting after 90 s. Python's load was still waiting after 120 s when a firewall dropped only its connection, which the coordinator gives up after 30 s.

**Promise.** The terminal and Python carry a load on through another coordinator (docs/clients.md, python/README.md).

**Cause.** `while_alive` in crates/ballpark/src/client/upload.rs and `_slow_reply` in python/ballpark/_connection.py ask `/healthz` on another connection, which says nothing of the load's own. Nothing is written on that until the reply, and Python sets neither a time limit nor a keepalive on it.

**Fix.** In part. Python's connections have TCP keepalive, so one that a firewall forgets ends after 35 s, and the load is sent again.
The paused coordinator behind one address is open. Only the load's own connection can show that it lives, and that takes a reply that begins before the load has ended. The load goes on once that coordinator wakes or is killed.

**Test.** `KH07` in tests/defects/test_cut_clients.py.
