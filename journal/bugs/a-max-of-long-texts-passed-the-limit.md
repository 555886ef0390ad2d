# A MAX of long texts took a coordinator past its memory (MG01)

**Found by.** `greedy::no_stored_text_takes_a_node_down`, at `6c45d11f`, beside other tests and a build.

**How it showed.** `SELECT MAX(length(m)) FROM (SELECT id, MAX(body) AS m FROM t JOIN docs USING (k) GROUP BY id) s` peaked at 1,844 MiB on a coordinator that may have 1,024.
It was the only query. At least three of its attempts, with no members, ended as `crowded_out`, the last after 27 s. It then failed with `too_large_to_spill`.
Three more runs, side by side on a busy host, peaked at 683 to 690 MiB.

**Cause.** An attempt that had been ended ran on. Its runtime was shut down, but a busy thread of Tokio looks for that once in 61 polls, and one poll of DataFusion takes 128 batches.
With a megabyte in each, a stream could take in and spill 8 GB more. Meanwhile it kept its 250 MiB, and the next query, or the same one's next attempt, opened beside it, made way for it, and ran on in its turn.
Beside six busy loops on four cores, the query passed the limit in 4 runs of 8. The lead was a coordinator whose memory still rose and fell nine seconds after its query had failed.

**Fix.** An attempt that has closed is refused memory (`exact/node/budget.rs`) and writes to its spill (`checked.rs`). Its threads look for the shutdown every third poll (`sandbox.rs`).
A query that has made way waits for its last attempt to leave a node, for up to 10 s, before it opens another there (`crowd.rs`).
Without the change to the polls, six runs peaked at 435 to 469 MiB, while five of the earlier build beside them, on the same crowded cores, peaked at 481 to 1,167.

**Test.** `test_MG01_*` in `tests/defects/test_beyond_memory.py`. The polls and the wait have no test of their own.

**Cost.** A look at a flag for each reservation and write, and one at the timers every third poll.
