# A catalog member's disk is never trusted on its own word

**The problem.** Raft assumes that a member remembers. Let member 0 miss a load, and member 1 acknowledge
it and then be rolled back. With member 2 down, 0 and 1 are a quorum without the load. That is one bad disk,
and plain etcd does lose the load: the test `disks_that_an_operator_trusts_do_lose_the_load` shows it.

**Considered, not built.** A marker file finds an empty disk but not an old one. A count of starts, kept by
the other members, misses a disk that was copied and put back within one run. From the inside, a rollback is
a crash.

**The choice.** `ballpark catalog` treats every start as suspect. If the others have a quorum, it is
removed, wiped and added under a new identity. If not, it waits for all three; they read the ends of their
logs from etcd's files and start longest first, and the last is replaced. The same disks then keep the load
(`a_rolled_back_member_cannot_vote_a_load_away`). Once it has decided, the process becomes etcd, so that one
process id can be paused or killed and there is nothing to supervise.

The newcomer is added as a voter, not a learner. With a new identity it has no promise to forget, and
both of the others hold everything committed before its addition. A learner would need someone to stay
behind and promote it.

**The price.** With one member down, a second that restarts waits for it, where plain etcd would serve. We
chose the acknowledged load over that availability; `--trust-disk` chooses the other way. In time it costs
little: with six workers and two coordinators, a new cluster came up in 1.3 s, a stopped one in 2.1 s, and
all eleven nodes restarted one by one in 5.1 s (tmpfs, one run each).

**Not covered.** Two disks that lie at once. And a member is trusted while it runs.
