# Removing files safely

## The problem

A file that the catalog does not list may be an orphan, or part of a load that commits a moment later. The
coordinator that decides may be paused for any time before its order arrives, and two may think that they lead.
A grace period makes the race rare, and a pause makes it certain.

## The choice

A lease for the leader does not help, since the order can still be in the network when the lease ends. Refusing
every change that *began* before a sweep is safe, but then a load that takes an hour either fails or holds up all
sweeping. So a load confirms its copies just before it commits, and only that last step must fall between two
sweeps. The worker ignores an order to remove a file that it has been asked to keep since the inventory on which
the order was based. `upkeep/sweep.rs` has the argument. No clock is part of it, and leadership needs no lease.

## The simulation

    SCHEDULES=100000 cargo test --release --workspace --lib loads_count_once

It runs the real delivery, survey, repair, compaction, sweep, custody and catalog rules. Disks and the network are
simulated, and a build is a list of which rows it holds. Routing, the spool and the fetching of bytes are outside
it, and are tested with real processes. It was written against a trait for the cluster and not as a separate state
machine, so that there is no second driver to get wrong.

The first 2,000 schedules passed at once, which proved little. So ten bugs were planted, one at a time:

| Planted | First seed that caught it |
|---|---|
| The worker removes a file that it has promised since the inventory | 1 |
| The worker obeys an order based on its previous run | 19 |
| No fence | 2 |
| The fence is one version too low | 21 |
| The files are not checked again against the fenced snapshot | 8 |
| A load clears its files away after a commit with no reply | 2 |
| A load commits without confirming its copies | 1 |
| Repair records a copy that failed | 3 |
| Repair's change is exempt from the fence | 8 |
| The load's id is left out of the commit | 0 |

With none planted, 100,000 schedules found one real fault (see `bugs-loading.md`). After its fix all 100,000 pass.

## The rules in force

These details were taken over from the manual, and are later than the text above.

**Disk space** that [earlier versions](../docs/versions.md#how-far-back) of tables need comes back after a day, or sooner if a disk is nearly full. That holds for a `DROP TABLE` too.
None comes back in less than 15 to 17 minutes: `BALLPARK_HISTORY_SECONDS`, and up to an
eighth more. Until then the old snapshot can be read, and a query's resume token works. A query, an export or a backup that is running keeps its snapshot
for longer, and for as long again after it was last seen; its token works for up to 10,000 more changes. No wall clock is trusted for this, so a
coordinator that restarts counts only the time that the catalog's log shows to have passed: on a quiet cluster, the wait may begin again.
What a paused or unreachable coordinator was reading or had yet to commit is kept for up to a day, unless it is retired or a disk is down to its reserve.
One that takes over upkeep watches a file for a minute before it removes it. A worker's cache holds up to 4 GiB more.
A dropped table leaves it when its files leave the disks. It may be emptied at any time.
