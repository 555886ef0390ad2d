# A lost catalog was made again from one worker that had been down while another joined

**How it showed.** Of two workers one died, a third was added, and a load was acknowledged. Later the catalog was lost, and the first worker was the first to
come back. Answers lacked the load, and when the others came the catalog had forked.

**Found by.** A tester of the operator's tools.

**Cause.** A joining is handed over only to the workers that are up. That one's mirror listed two hosts, so it alone was all hosts but one.

**Fix.** A log that is known to have lost entries needs the word of two hosts, or of every worker. The worker that it caught up from notes the loss in its
marks, so a coordinator that starts later knows of it too. A coordinator whose own folder [is a copy](d14-a-folder-put-back.md) asks as much.

A catalog that is rolled back, with every coordinator's file system, to just what that worker has shows no loss. That is [D14](d14-a-witness-rolled-back.md)
again: nothing that is up differs from a restart with one host down, so a cold start waits for that host. If both were down while others joined, [no change is acknowledged](the-wait-of-a-cold-start.md).

**Test.** `test_a_lost_catalog_is_not_made_again_*` and `test_D14_a_load_is_not_missed_when_the_catalog_*` in tests/defects/test_catalog.py.

**Cost.** A cluster of two hosts that loses its catalog while one is down waits for that one, for an empty worker of its name, or for `--trust-catalog`.

**Who tried to break it.** A tester who did not write it removed the catalog of two hosts and two coordinators, and started one worker. It waited, and had its
rows after each of the three ways out. After the first two, later restarts served with either worker down. No worker joined in these runs.

Another tried only the cost of the rule for a coordinator's copied folder. Two hosts that were copied whole, and had run for 4 s or taken a load, then restarted without a worker.
With no time between the two starts they waited for it, as they did before that rule.
