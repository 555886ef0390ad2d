# Half the answers on forty machines

**Open.** A regression since `9b80bfc7`. No answer is wrong.

**Found by.** [The run on 40 machines](../checks/forty-machines-under-faults.md).

**How it showed.** 1,000 analysts got 14 answers a second, twice, where `9b80bfc7` gave 31 on the same machines. With no writes they got 19, over a shorter time. After every node had lost power the cluster needed 41 s to recover, for 16.
With 800 analysts it still refused two queries in three from 52 to 87 s after the power was back, which is also what a capacity of 9 answers a second would give.

**What is known.**

- The median worker was about half idle, and one or two had no idle time. Those were the slowest machines, or lost up to a third of their time to their host. They were not the same ones in both runs.
- The headline costs 1.45 core-s for about 1.1, which explains at most a part.

**Cause, inferred.** Under a merge tree, [lateness alone no longer moves a worker's partitions](../one-judge-of-peers.md) (`heeds_lateness` in scheduler/src/scatter/roster.rs). A machine that is only twice as slow is busy and not slow to the judge, so every round waits in its queue.
The slow recovery may have another cause: warm-ups now [yield to queries](../one-governor.md).

**A trial that did not decide.** With the three slowest machines stopped, the rest were 85% busy and gave 13 answers a second. Two workers had been replaced a minute before, and the stopped ones' partitions were cold.

**To try next.** On one host with over 32 workers, halve one's speed, and compare `9b80bfc7`, this build, and this build with `heeds_lateness` left on.

**Test.** None yet.
