# A change that was never acknowledged can stop a rolled-back cluster

**The problem.** Pause most of the witnesses, and make a change, so that only the others mirror it. Kill every node, put back an older catalog, and start the
coordinator with the witnesses that were paused. They are a read quorum, and its answers are right. When one of the others returns, every query gets `catalog_forked`
until an operator starts the coordinators with `--trust-catalog`. c173364 does the same on three workers.

**It is open.** The coordinator could discard a mirror whose last entries it has replaced. But in [D14](d14-a-witness-rolled-back.md) such a mirror is the last record of an
acknowledged load, and the sweep would then remove that load's files. Marks cannot tell the two cases apart, since not every witness gets them, and an acknowledgment
waits for them only briefly. A fix needs the write quorum to record each acknowledgment before it is sent. That was not built.
