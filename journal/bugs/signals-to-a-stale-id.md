# `cluster down` signalled a process that was not its node

**How it showed.** A restart on a full disk started a node and then could not write its id down. `cluster down` sent TERM, INT and KILL to the id before it, and stopped nothing.

**Found by.** A tester of the operator's tools.

**Cause.** The id in `cluster.json` was believed whenever the node's lock was held.

**Fix.** The process that has the lock as its standard input is signalled. A start that cannot write `cluster.json` ends the nodes that it began.

**Test.** `test_down_signals_the_node_*` in tests/defects/test_operations.py.

**Cost.** None. Where `/proc` does not show a process's files, the id is believed as before.

**Who tried to break it.** A tester who did not write it put a bystander's id in `cluster.json` for every node. `down` stopped the nodes, and the bystander ran
on.
