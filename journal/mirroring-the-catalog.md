# Mirroring the catalog on the workers

**The problem.** One etcd member on an old disk was already harmless ([catalog members](catalog-members.md)), and a running
coordinator noticed a log that had grown shorter. But put the embedded catalog's folder back to an older state, or all three members',
and restart the coordinators, and nobody knew. They answered from the old snapshot, and upkeep took the files of acknowledged loads
for orphans. The runbook said so. The first promise also wants a load's metadata on two hosts, and the embedded catalog was on one.

Whom a coordinator waits for has changed since: see [answering in doubt](bugs/d14-answering-in-doubt.md), [a coordinator that slept](bugs/d13-sleeping-through-a-rollback.md)
and [an emptied catalog](bugs/d15-an-emptied-catalog.md).

## What the workers keep

Only the choice was built (0865f35). The others were set aside on paper.

| | |
|---|---|
| The newest version number | Enough to refuse, but an operator could then only give the loads up. And a number cannot tell a log that is whole from one that was rolled back and has grown again. |
| Each load's entry, beside its segments | Loads are not all that matters. A compaction is followed by a sweep of the old files, so a catalog that got back only its loads would name files that are gone. |
| The log, on every worker | A thousand syncs for each load. |
| **The log, on the homes of the first partition** | Chosen. A mirror is the embedded catalog's own code and layout, so catching up is copying one log to another, on either backend. |

A load is acknowledged, and a sweep removes files, only when its entry is on two hosts. The leader of upkeep sends the rest each
second, which also replaces a lost mirror. Queries do nothing new. One exception: if the witnesses' disks are full the sweep goes
ahead, since nothing else would make room.

## Whom a coordinator waits for

Loads go on with any two hosts up, so any two may be the only witnesses, and certainty takes an answer from all hosts but one. To
insist on that would break the third promise: three workers with three copies, two dead and the coordinator restarted, must still
answer. A fixed set of three witnesses would be certain with two answers, but would stop all loads when those two machines were down.

So a coordinator that cannot be certain serves once a usual witness has answered and workers have stopped arriving, but it does not
sweep. **What remains:** if the catalog is rolled back *and* every worker that witnessed a load is down *and* a usual witness that
missed it is up, queries lack that load until one of the others returns. Then the coordinators stop with `catalog_forked`, every file
is still there, and an operator chooses a history. Nothing merges the two.

The first version served the moment that all hosts but one had answered. Two of its own tests then failed on a busy machine, having
passed twice. In one, a witness whose mirror was damaged answered first with nothing, and that counted. In the other, a worker that
was a moment late missed the first load. Now a witness without a mirror does not count, and a coordinator waits a second for the last host.
If a witness's disk is rolled back *with* the catalog and the other witness is down or later than that, the fork above still happens.

A fork is told by the *lineage*: the nonces of the entries with which coordinators started, which outlive checkpoints. Comparing
the entries alone would be blind to a worker that had been away for longer than history is kept.

A catalog that is *empty* does not catch up. It knows no worker to ask, and founds another cluster, which the workers refuse. It
used to answer that there was no such table; a catalog with no worker and no table now refuses queries. The
operator copies a mirror into its place. That gives an embedded catalog; nothing fills an empty etcd from a mirror.

## The cost

One more call and two syncs on each witness, side by side, and one more read of the log. Sixty loads of 1,000 rows by `ballpark load`,
old and new in turn, with all nodes on one busy ext4 disk, the crates built at a low optimisation level, and a load average near 70:

| Median | Before | After |
|---|---|---|
| Embedded | 153 ms | 200 ms |
| etcd | 299 ms | 389 ms |

It does not grow with the load's rows. The witnesses also learn the key that signs resume tokens, since it is in the log.

## Whether the tests can fail

Two bugs were planted. Acknowledging a load without waiting for its witnesses was caught at once. Sweeping while in doubt was not:
that test had one host up, too few to witness a sweep in any case. It now has two up and two down, and sees the files go.
