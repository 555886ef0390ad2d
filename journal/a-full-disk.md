# A full disk

## The problem

At `721aa98`, after a load of 16 billion events, compaction filled the disks, and 218 queries timed out. It keeps the files that it
replaces for 15 minutes, and never asked whether there was room. Sixteen workers shared each disk. The cache could then write nothing, and every task
fetched its lookup again. Both were mended in `1fac499`, and [the reserve held](checks/sixteen-billion.md#why-16-billion-is-missed) when the large run was repeated. A cache that cannot write was seen to work on a small disk only.

## A reserve

Compaction and rebalancing leave free a fifth of a disk, or 8 GiB if that is less. Loads and repair may take the last byte. A plain fifth would stop
compaction on a laptop with 150 GB free, and 8 GiB is room for a whole cache and as much again.

**The worker guards it.** Workers that share a disk have no common folder in which to keep an account, and other programs would not keep it either. So a worker
asks the file system before each MiB and after the last, and drops the file if the reserve is touched. The last of several writers to look sees what all the others wrote.

**The leader plans by it.** The guard alone would be safe and useless: a round merges all of a table's partitions in one commit, so one that does not fit
would be built, refused and built again for ever. Inventories now say how much room there is, and a round takes the merges that fit, counting a host's workers as one disk.
Hosts may share a disk too, as in a local cluster, so a round that is refused all the same halves the next.

The plan alone is not enough either. With the guard taken out, three hosts that each saw the same 2 MiB of room went into the reserve, and
`compaction_stops_at_the_reserve_and_goes_on_when_there_is_room` failed.

**A refused round waits for its other builds.** At first it dropped them, and in 1 run of 36 one of those still wrote its file, which nobody then knew of until the sweep. The test saw a segment on one host.

**A refused merge does not go elsewhere**, as a load does. It would end on strangers or with two copies, and repair would then make the third inside the reserve.
The price is that one disk at its reserve stops the compaction of every partition that it is home to, and a retirement that needs it. This was argued, not built.

## A cache that cannot write

What the disk refuses is held in memory for ten minutes: up to an eighth of the node's, and only while a third of it is free, since
sixteen workers would each take an eighth of the same machine. Beyond that, tasks fetch again as they did.

Six workers with two copies, on a full tmpfs, joined 12 million rows to a sought lookup of 9 million, to exact. The figures are the medians of five runs
after the first, on a shared machine, with builds that were only partly optimised.

| | Seconds | CPU seconds | All nodes' memory |
|---|---|---|---|
| Before | 0.38 | 3.38 | 1,305 MiB |
| After | 0.18 | 0.78 | 807 MiB |

We expected to pay in memory. It fell, presumably because tasks that ran at once each had a copy of their own.

On that disk a load was already refused with a clear message, and the whole cluster already restarted. `full_disk.rs` now holds both to it.

## The rules in force

These details were taken over from the manual, and are later than the text above.

**Keep more than the reserve free** on each worker's disk: a fifth of it, or 8 GiB if that is less. Loads and repair may use the reserve, and the cache half of it. Compaction, rebalancing and
retirements wait instead, and go on when there is room; the leading coordinator logs `waits for room`. A projection goes to other hosts, and waits only if too few have room. Only a load clears the cache to make room. Meanwhile small loads pile up, and queries slow down.

**On a full disk** queries go on, and what they fetch is held in up to an eighth of the worker's memory. A load goes to other hosts, or fails with `disk_full`.
The embedded catalog and each worker's mirror set aside a MiB or two more than their own size, in `*.spare` files, so that `DROP TABLE` can still free the disk. They also hold 68 inodes.
Of the catalog's spare, and of that of a write quorum of the mirrors, loads and upserts may use a quarter, and other corrections half; then they fail with `disk_full`.
An etcd member sets aside, at each start, room for its database to double, and 4 MiB for starting on a full disk.
