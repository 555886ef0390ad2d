# JS10, N17: seeks asked for no memory

**Found by.** A model tester of the limits (JS10). N17 was inferred from the code, and then shown.

**How it showed.** Sixty first askings of a join took workers of 400 MiB to 640, and a control group killed one. One query of a partner's long texts took workers of 500 MiB to 1,819.

**Cause.** A task that waits for holders lends its core, so ten sought at once on two threads. No asker, relay or holder asked whether the node had room.

**Fix.** A task that lacks side files waits for room before it computes: a twelfth of the memory for urgent tasks, and as much for the rest (`layout/seek/room`). Holders and relays never wait, or workers
could wait for each other. They and the askers go through the node's check of its memory, for keys, values and replies. A refused window of keys is sought a frame at a time, and a refused pass is halved.

The layouts' caches were bounded by a count or only by time. Dealt views, orders' indexes, proofs of unique keys, lists of changes and relayed synopses are weighed in bytes. Three keep a count, since each entry is a few dozen
bytes: partitions known to be distinct, columns searched, and kinds warmed.

**Tests.** tests/defects/test_limits.py, `JS10`; test_background_work.py, `N17`; and the unit test of `layout/seek/room`.

**Cost.** On a worker of 400 MiB, large cold tasks run one at a time. Side files' readers wait for nothing.
