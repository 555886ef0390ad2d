# KH05: `sync --every` ended or hung on a reply that stopped after its head

**Found by.** A model tester of the clients and connectors.

**How it showed.** A connection was cut in the body of the reply to `/schema`, and `sync --every` exited with "error decoding response body". If the connection only fell silent there, the command waited without end. Both are outlasted before the head.

**Promise.** With `--every`, `sync` outlasts failures of the cluster (docs/loading.md).

**Cause.** The time limit and the retries of `ask_any` in crates/ballpark/src/client/connection.rs cover only the head. `schema`, `stored_name` and `status` then read the body with no limit, and give its failure to `Error::bug`. `lost` and `restore` read theirs in the same way.

**Fix.** A short reply is read whole within its attempt, with 10 s of silence at most, and one that breaks off is asked for again (`Reply` in client/connection.rs).

**Test.** `KH05` in tests/defects/test_cut_clients.py.
