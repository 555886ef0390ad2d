# K01: one damaged etcd member put a coordinator out for good

**How it showed.** `--seed 7919 catalog` flipped bits under a running member. A third of a second later a coordinator said
`catalog_forked`, and never served again.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** etcd does not check what it reads from its file, and the coordinator took one member's word. It sent a damaged record
on to a witness, which compared it with its own before looking at the checksum, and took the difference for a fork. That is the
one path by which damage gives this error; the run itself was not kept. Damage to the key that says where the log ends was worse:
it gave `catalog_rolled_back` for good, and could have made one member take an append that the others refused.

**Fix.** A read of etcd counts only when two members have given the same answer. A mirror checks records before it compares them.
A coordinator that has given up on its catalog stops leading upkeep.

**Test.** `test_K01_*` in tests/defects changes records, and the end, under each member in turn.

**Cost.** Each read goes to two members side by side, which doubles the reads in Raft's log. A coordinator that reaches only one
member cannot serve.

**Who tried to break it.** A second engineer, who did not write it, flipped bits in the checkpoint, its version and the entries under each member in turn, with loads, checkpoints and a restart of a coordinator meanwhile. Both coordinators had every row each time.
