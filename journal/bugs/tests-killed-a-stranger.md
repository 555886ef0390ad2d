# The tests' clean-up could kill a stranger

**How it showed.** On a busy machine, two of pytest's runners died without a word, and every later test of theirs failed.

**Found by** a run of `make test`.

**Cause.** Process ids came round in under a minute. The harness took a node for alive while any process or thread had its id, and killed every such node at a test's end.
It is the likely cause: a killed process does not say who killed it.

**Fix.** A node is alive only while its lock is held, which is the engine's own rule. The guard on memory asks that first, too.

**Test.** `test_the_harness_takes_no_stranger_for_a_dead_node` in `tests/defects/test_liveness.py`.

**Cost.** None. The engine is unchanged.

**Who tried to break it.** A second engineer, who did not write it, gave a dead node the id of another process, in the harness and in `cluster.json`, and took the cluster
down. That process lived. A paused node was still taken for alive.
