# The catalog is a log, and its reads go through Raft

**The problem.** Several coordinators change the catalog at once, any of them may be paused for any time
between deciding and acting, and the rules that matter span many keys: a load's copies must be on two
hosts *whose disks are still the ones it wrote to*, and no sweep may have begun since. With a key for each
segment, a large load would also pass etcd's limit of 128 operations in a transaction.

**The choice** (739121d). One log of changes. A writer checks its change against the fold of the log, and
appends only if the log still ends there. The rules are then plain Rust, the same on both backends, and a
backend is three methods. An append that gets no reply is repeated for the same version, and the writer
finds its own nonce or another's, so it counts once. A key for each segment was not built.

The price is that all commits are in one line. Two writers racing on etcd made 14,228 commits in under
160 s while members were failing. A thousand workers that start together share commits: `cluster up
--workers 1000 --hosts 50` returned in 2.0 s, with 339 entries for the joins.

## Reads

Every query starts with a linearizable read, sent to a second member if the first has not answered in
40 ms. etcd's own linearizable read is a shortcut around its log, and its tracker has two faults of that
shortcut after a process pause: stale answers (issue 20418) and a crash (14891). Debian's 3.4.23 contains
the retry that the first one's fix changes. Pauses are among the faults we promise to survive.

`CATALOG_FAULTS=48 cargo test --release --workspace --test cluster no_read_is_stale -- --nocapture` runs
two writers and three readers while members are paused, killed and wiped. One run of each, with the data
on tmpfs, the crates built at a low optimisation level, and a load average near 100 on 32 cores:

| Reads | Commit | Reads made | Stale | Median | Worst |
|---|---|---|---|---|---|
| etcd's shortcut | d80e725 | 90,065 | 0 | 2.7 ms | 0.9 s |
| ordered in Raft's log | 1eace2a | 86,646 | 0 | 3.1 ms | 1.3 s |

So we did not reproduce the stale read. We avoid the shortcut anyway: a stale read would break the first
promise, and the cost is small beside a query. On a real disk it is one more sync before a query starts,
which was not measured. The worst waits are of the size of an election (0.5 to 1 s).

## The embedded log was SQLite

Until 089e090 and a little after, it was one SQLite file. A coordinator paused in the middle of a commit kept the
write lock, and so held up every other coordinator's loads, and every worker's start, for as long as it slept. No
setting lets another process break that lock, and redb cannot be shared at all. But the log needs only "create this
version unless it exists", which a hard link does without a lock. It is now a folder, in about as many lines, and the
build no longer compiles SQLite. The price is that the order of syncs is ours to get right, and that has been
argued, not tested by cutting power: those runs were on etcd.
