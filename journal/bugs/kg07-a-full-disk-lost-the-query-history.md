# KG07: a coordinator that stops on a full disk loses its rows of `query_history`

**Found by.** A model tester of the core, on small disks.

**How it showed.** One coordinator's disk was full, and it answered 60 queries. It was then stopped in good order, while the other coordinator and all workers had room. Once it was back, the table had 4 of the 60, and the answer had no notice. A kill does the same. With no stop, or with only the workers' disks full, all 60 are there.

**Promise.** The table has a row for each query, and an answer has a notice if it may lack some. A crash loses the last 5 ms (docs/sharing.md).

**Cause.** `History` in crates/write/src/access/history/files.rs keeps in memory what the disk refuses. The workers' copies, the hand-over and the stash all read the files, and `seal` fails first. Nothing records the gap. With no stop, rows beyond 20,000 go only to the log: of 21,000 requests, 20,193 had a row, again with no notice.

**Fix.** What the disk refuses becomes a file in memory, which is handed to another coordinator or else stashed in the catalog: each second, before a reader, and at a stop. Loading it from memory failed, since a load is spooled on that disk.

**Cost.** A small file each second while the disk is full. A kill loses that second.

**Test.** `KG07` in tests/defects/test_core_under_strain.py.
