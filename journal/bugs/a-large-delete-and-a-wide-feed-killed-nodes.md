# JS02, JS03: a large `DELETE` and a feed into a wide table got nodes killed

**Found by.** A model tester of the limits, on one host.

**How it showed.** A `DELETE .. IN` of 27 million rows took a coordinator of 600 MiB to 1,335, and its workers to 960 (JS02). Each small load into a table of 1,000 columns left 1.3 MiB in a worker (JS03).

| Cause | Fix |
|---|---|
| The matched rows were listed at 32 bytes each, and copied about seven times at 4. | They are Roaring bitmaps, which copies share. They and a `MERGE`'s keys ask for their memory. |
| Every worker was sent all of them, to see that they were still there. | Only segments that have lost rows since are looked at, and a worker gets only its own. |
| A worker built up to 32 mask files at once, of 160 MiB each. | Each takes a turn in the budget of builds. |
| Open segments were bounded by their number, though a decoded footer is about 1 KB a column. | They are weighed by memory too: an eighth for kept ones, and a sixteenth each for cached ones and side files. A small segment remembers fewer seeks. |
| A coordinator unpacked all the statistics of each segment that a correction looked at, and kept them so. | It unpacks the one column. |
| The lists of segments that a node remembers, and a coordinator's mask files, had fixed bounds. | They are shares of its memory. |
| The catalog's history held every snapshot, and its log was read 256 entries at a time, however long. | [It holds few](../a-history-in-little-memory.md), and a page ends at 4 MiB. |

The other caches that are bounded by a count, outside the layouts, hold entries of a fixed and small size.

**Test.** `test_JS02_*` and `test_JS03_*` in tests/defects/test_limits.py, `storage/tests/open_segments.rs`, and `catalog/src/tests/{versions,mirror}.rs`.

**Under a cgroup's limit**, with a lightly optimised build on two cores, once each:

| Run | Limit of each node | Outcome |
|---|---|---|
| `DELETE .. IN` of 135 million rows of 150 | 600 MiB | 52 s. The coordinator took 134 MiB, and the workers 504 and 544. |
| Loads of 1,000 columns, with an `UPDATE` for every ten | 400 MiB | The workers levelled off at 235 and 251 MiB. The coordinator went from 139 to 394 at its first checkpoint, and was killed at the second, after about 1,300 loads. |

That led to the bound on a page, since 33 MB of entries go with a checkpoint to each mirror.

**Left: the coordinator of a wide feed.** With that bound, fully optimised, it held 150 MiB before its first checkpoint, 245 after it, and 329 and 358 after the next two. It was killed after about 2,100 loads. The workers stayed at 237 and 252.
The cause of those steps is not known. They may be memory that the allocator keeps, which nothing gives back during a checkpoint. `test_JS03_a_wide_feed_keeps_a_small_coordinator_*` in test_long_writers.py shows it.

**Cost.** A small worker with thousands of segments opens some of them again for each query. A coordinator with under 3 GiB keeps fewer earlier versions of tables. Deleted rows travel in another form, in protocol 19.
