# A commit that a checkpoint overtook could be taken for refused

**How it showed.** It never did. A commit read the history once to see that it had won, and again for its snapshot. With a checkpoint between the two it said
`snapshot_gone`, and a load would then have cleared away files that were committed.

**Found by.** A tester who read the code.

**Cause.** The two reads. An earlier fix changed the error to `outcome_unknown`, and had no test.

**Fix.** One read tells both, so there is no such moment.

**Test.** `a_commit_that_checkpoints_overtake_is_never_refused` in the catalog races commits with checkpoints. It guards the rule, but was not seen to fail: the two reads had no wait between them.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, read the code, and sent 1,039 INSERTs through two coordinators that keep a second of history, pausing
one again and again. All were acknowledged, and in once. Whether a checkpoint ever overtook one is not known.
