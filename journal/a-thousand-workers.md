# What a query costs on a thousand workers

**The problem.** CPU to usable should grow less than 3x from 10 workers to 1,000. The only figure was 5x, from
[the transport's trial](transport.md): to *exact*, at 40 million events, on a crowded host.

**The profile.** At 150 million events the headline took 0.8 core-s on 6 workers and 2.0 on 200. On the 200, 39% of the samples
were in the network's threads, and no function of ours stood out there: system calls were 14% of all, and decoding tasks
1.4%. The cost follows the partitions, not the workers. There are 256 instead of 32, they share no holders and so cannot be
packed, and each is a task in every round, of a process whose caches have gone cold. That is about 1.5 ms a task.

**What changed.** Little. Differences of speed under 1.5x are now ignored, so that a partition goes to the same holder
in every round, and fewer workers compile the query and index its lookups. We did not measure that on its own.

**Measured as the target is stated**, by `tests/bench_workers.py 400e6 10 1000` on a quiet host with 32 cores (5ab241b, one run):

| | 10 workers | 1,000 workers |
|---|---|---|
| Headline to usable: core-s, the mean of 15 | 1.52 | 3.71, or **2.4x** |
| Seconds, the median; and the first time | 0.16; 0.25 | 0.21; 1.31 |

At 45b40ca the same gave 1.07 and 3.18 core-s, or **2.97x**. That run also failed its own check of cancelling: 0.66 cores were in use
from 2 to 3 s after the cancel, where it allows 0.5 and the first run had 0.29. The cause is [not proved](bugs/k04-work-after-a-cancel.md).

The difference, 2.2 core-s, is a fixed cost. So the ratio is worse for a lighter query: `revenue_by_month` took 5x on 200
workers. **It also gets worse whenever the scan gets faster.** Only fewer rounds, or rounds that name fewer partitions, would cut it.

## Overload

With 16 billion events on 1,024 workers, 200 analysts did not merely wait longer: answers in each 30 s fell from 148 to none.
Every waiting query had its 512 tasks out at once. Under a merge tree no node sees all that a worker is sent, so workers
answered late, were taken for silent, and had their work done again.

A coordinator now has at most 6,144 partitions of urgent rounds out, and 1,024 of background ones (`8607095`). At 32 partitions
that is no limit. On 512 workers, 600 analysts then got 242, 252 and 215 answers in each 30 s, against 182, 180 and 99. But
the p99 of 200 analysts was 9.4 s against 6.4, in one short run each. It stays, since a cluster that stops is worse than one
that is slow. **It was not run where the collapse was seen**, and its two numbers are guesses.
