# KH08: a renewed certificate that could not be opened was never read again

**Found by.** A model tester of the clients and connectors.

**How it showed.** The first connection after a renewal came while the coordinator had no file descriptor to spare. It went on showing the old certificate after the shortage had ended.

**Promise.** A renewed certificate needs no restart (deploy/README.md).

**Cause.** `acceptor` in crates/server/src/tls.rs notes the files' versions whether or not it could read them, so an error that passes is taken for a fault of the files.

**Fix.** Files that differ from those in use are read at each connection until they can be used. The warning is given once.

**Test.** `KH08` in tests/defects/test_cut_clients.py.
