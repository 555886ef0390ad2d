# Replies that arrive together take a coordinator past its memory

**How it showed.** 40 queries at once, each of 40,000 groups with keys of 960 bytes, took a coordinator with `--memory=512` to 850 MiB. All ended exact, and right.

**Found by.** A tester who tried to break the counting of unread answers.

**Cause.** By reading, and from when the peak comes: a worker's reply is counted only once it has been received and merged (`task/harvest.rs`).
A query sizes its rounds so that their replies fit, but knows their size only after the first, and does not allow for other queries.

**Fix.** None has been tried. A reply would have to wait for room before it is read.

**Test.** `test_many_queries_with_long_keys_keep_a_coordinator_within_its_memory` in `tests/defects/test_memory.py`, which is expected to fail.
