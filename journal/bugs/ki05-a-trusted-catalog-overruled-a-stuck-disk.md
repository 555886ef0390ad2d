# KI05: `--trust-catalog` overruled a running worker whose disk was stuck

**Found by.** A model tester of the operator's tools.

**How it showed.** A load was known to two workers. One was stopped, and the other ran, with a disk that took no writes for a while. The catalog was put back and started with `--trust-catalog` alone. It answered 1,000 rows for 1,005, also once the disk had recovered.

**Promise.** The flag gives up only the workers whose hosts refuse connections to them, and those that `--lost-workers` names (deploy/README.md).

**Cause.** A worker refuses to read its mirror while its disk is stuck. `Trust::awaited` in crates/metastore/src/witness/trust.rs takes any process that accepts a connection, and has not been heard, for a stranger. It is what [the fix of W02](a-trusted-catalog-and-a-stale-mirror.md) left.

**Fix.** A process that takes a connection is asked for its marks, which needs no disk. It is given up only if it refuses to be that worker.

**Cost.** A running worker whose disk never recovers must be stopped, or named in `--lost-workers`.

**Test.** `KI05` in tests/defects/test_operators_again.py. Its control has a read-only disk, whose mirror can be read.
