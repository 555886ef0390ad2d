# KB07: of two `sync --every` of a table with a key, one exited

**Found by.** A model tester of the clients and connectors.

**How it showed.** Two ran at once. The one that was overtaken exited with `duplicate_key`, or for Debezium's records with a refusal that blames a deferred constraint. No row was wrong. With no key, both go on.

**Promise.** `sync` may run twice, and with `--every` it keeps looking (docs/loading.md).

**Cause.** The keys seem to be checked before the record of files is, which happens at the commit (`same_files` in crates/catalog/src/write.rs). So the error is not among those that `may_pass` in crates/ballpark/src/client/load/sync.rs waits out.

**Fix.** If a key or a value is refused, and the table's files have changed since `sync` looked, it counts as overtaken. That costs one more request after such a refusal.

**Test.** `KB07` in tests/defects/test_connectors.py.
