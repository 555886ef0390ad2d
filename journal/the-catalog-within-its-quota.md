# The catalog within etcd's quota

**The problem.** At 60 TB a checkpoint lists 400,000 segments of 60 columns, at 27 bytes a column: 655 MB. etcd compacts every five minutes, and spares the last hundred revisions. On a quiet cluster those include the
deletion of the checkpoint before, so it held three while the next was written. That is all of its 2 GiB.

| Change | Gain by itself |
|---|---|
| zstd on the checkpoint | 209,558 bytes became 99,106, for 256 real segments of the 30 columns of the exploring events. |
| Compacting etcd before and after a large checkpoint | It holds one, and two while the next is written. |
| Removing the chunks of writers that died or lost | Not measured. Each would have been one more checkpoint, until a later one succeeded. |

`tests/bench_catalog.py --segments 50e3 --bytes 7.5e12 --partitions 256 --workers 3 --quiet-seconds 50`, on three members, once: 40 MiB in use at rest, 83 at the most, and files of 106 MiB.
Eight times that, for 60 TB, is 320 and 660 MiB. That size was not run.

The listed segments of that benchmark repeated the statistics of real ones, which would have compressed to nearly nothing. They now vary, and take 14 bytes a column where real ones take 13.

A larger quota would only have moved the limit, and the mirrors and each starting coordinator would still have fetched it all. Checkpoints of only what has changed would save the second copy too, and were not built.
