# Replies that arrived together took a coordinator past its memory

**How it showed.** 40 queries at once, each of 40,000 groups with keys of 960 bytes, took a coordinator with `--memory=512` to between 700 and 850 MiB. All ended exact, and right.

**Found by.** A tester who tried to break the counting of unread answers.

**Cause.** A worker's reply was counted only once it had been received and merged (`task/harvest.rs`).
A query sizes its rounds so that their replies fit, but knows their size only after the first, and does not allow for other queries.

**Fix.** A reply says its size in a header, and is counted from then until it has been merged. Replies may take an eighth of the memory, or a quarter if they are mostly one query's. One that does not fit is
not read, and its query goes on without estimates, as one does whose totals do not fit. A query whose replies are small is never refused. No reply waits for room, since HTTP/2 would hold its first 4 MiB meanwhile.
The same queries then peaked at 344 and 398 MiB.

**Test.** `test_many_queries_with_long_keys_keep_a_coordinator_within_its_memory` in `tests/defects/test_memory.py`.

**Cost.** One more header in each reply between nodes. A node that does not send it is still understood. Queries with large replies lose their estimates sooner when they come together.
In one of four runs, on a crowded host, one of the 40 ended with `out_of_memory` on the exact-only path. None did in three runs without the fix.

**Who tried to break it.** A second engineer, who did not write it, ran grouped queries and joins with long keys, alone and up to 40 at once, with `--memory` of 256 and 512, and with one worker paused and another killed. All ended exact and right, and no lone query lost estimates that it had before. In six rounds of 40 none failed. The coordinator's own memory, where measured, peaked at 460 MiB. With mapped files it peaked at 583, against over 1,000 before. Sixteen at once lost their estimates more often, and in one run took 24 s against 10, on a less optimised build. Merge trees were not tried.
