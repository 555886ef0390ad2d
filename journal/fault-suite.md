# The fault suite

**The problem.** The tests beside the engine were written with it, and check what its authors thought of. The
promises needed a judge that knows only the promises. What it checks is in [promises.md](../docs/promises.md).

## Choices

- **Record first, judge afterwards.** A run cannot be replayed, since real processes interleave as they like,
  but its record can be judged again and lied to.
- **Python, beside the client tests.** It can share no code with the engine, and runs against any binary.
- **The firewall, not proxies.** A proxy acknowledges packets that it then drops, and cannot tell who called
  it. In a network namespace, each node runs under its own group id, by which nftables marks its connections.
- **Questions that add up over loads**, so the truth for any snapshot is a sum of parts that DuckDB made once.

## What it found

| Finding | Outcome |
|---|---|
| With five of six workers paused, queries said `running` throughout. | Fixed in 71ab86e: [bugs-rounds.md](bugs/in-rounds.md). |
| A resumed stream begins with no rows. | The clients pass over those lines. |
| Truncating a worker's files kills it. | Accepted: it repairs them when started again. |
| At 3e75c8e, a join that sums a heavy-tailed column of the partner, or matches 4% of the rows, stated its first interval late or never: in none of 2,400 straggler runs, and none of 218 gathered joins. | Honest, but useless. The suite's costs were made uniform and that join wider, which fixed nothing. The engine has since been mended, and the data restored. |
| At a load average of 330 on 32 cores, seven shuffled joins were still advancing, but not exact, after 60 s. At 400 to 640, 43 queries missed their limit. | The limit stands. None missed it at db1c50d, at a load average of up to 245. |
| With the leader of upkeep harmed four times, a retired worker that held nothing was unlisted after more than 120 s, at a load average of 600. | It was in time at db1c50d. |
| At db1c50d, intervals covered 92.3% where one key has half the rows. | Open: see below. |
| At db1c50d, one of three workers stayed idle through six attempts at one cancel trial, with four aligned joins running. | Probably a worker [shunned for too long](bugs/in-rounds.md) after a cut, which is mended. |

## Where the suite itself was wrong

- Its first outage spared the host with two workers, which held a copy of everything. That case now tests only
  that two workers of one host do not count as two hosts.
- The stragglers' heavy rows were at first too few to be partitioned, so they were one file that any worker
  could fetch. The check on the slow machines' share of the copies showed it.
- It gave a retired worker 60 s to be unlisted, with 60 s of history that still named it. The limit now counts
  from the end of that history.
- It took the silence of a coordinator that it was killing for a missed line.

## Those corrections, checked by someone else

A test that is changed after it fails must have been wrong, and must stay as strict. Each change was held against
the promises by someone who had written neither it nor the engine, and who read only the suite and its records.

| Change | Was the old test wrong? | Was the new one as strict? | Now |
|---|---|---|---|
| The outage spares a host with one worker. | Yes. In one record, queries reached exact on the two-worker host alone, so nothing was missing. | Yes: five workers fail, not four. The old case stays, for loads. | Kept. |
| A retired worker has the history plus 60 s. | Yes. No promise says when it is unlisted, and the limit left no time after the history: with no fault it takes 65 s. | **No.** The one limit also covered moving its copies, and was not looked at until the faults were over. | It must be empty in 60 s and unlisted in 120 s, watched during the faults. |
| A coordinator that is being killed may be silent. | Yes. | **No.** It also excused one that was only slow, or running on a harmed disk. And a late *first* line was never judged. | Only a kill, a pause or a restart excuses silence. A first line may be late only while the catalog is harmed or cut off. |
| A resumed stream may begin with empty lines. | Only given the design. A first line is due at once with fractions no lower, and a token holds no sums. Read strictly, those lines do not "stand alone", and their fractions are the token's. | **No.** A query could have *stopped* on such a line. | They may claim no group and no error, and may not be an answer. It is listed as a departure. |
| A cancel trial waits until every worker is busy. | Yes: cutting off an idle worker shows nothing. | Yes. It is put off before any cancel, at most five times, and the limits are the same. | Kept. Each delay is now recorded. |
| Uniform costs, and a gathered join five times as wide. | **No.** The test had found a real weakness. | **No.** Heavy tails and thin joins are where intervals fail to cover. | Both restored. |

The tighter rules for silence and for empty lines find nothing new in the records of the run at 3e75c8e.

## Were the 43 late queries stalled?

No record shows a stall, though a query that was given up cannot prove that it would have ended.

- 32 had advanced in their last 9 s.
- Four had stood still for 33 to 50 s, each across an outage that took 16 s or more of that. One was exact-only,
  and so had to start again. The other three were shuffled, and shuffled joins that did end had gaps of up to 37 s.
- Five shuffled joins had stood still for 11 to 16 s. Gaps of 10 s were common in those that ended.
- Query 34 of `coordinators`, exact-only, stood at fractions of 1 for 10.7 s. The next such queries stood there for
  3.6 to 13.9 s and then ended exact, and its own coordinator was not the one that was harmed.
- Query 92 of `replacement`, exact-only, stood at 0.86 for 20 s while another coordinator was cut off. It is the
  least well explained. Its neighbour, asked 8 s later, ended exact in 36 s.

## One hot key covers 92%

In `every_copy_slow` at db1c50d, half of the events have one key. These are the twelve cells of the first interval,
at 6% read, over 1,000 runs.

| | One hot key | Four hot keys | One, at 3e75c8e with uniform costs |
|---|---|---|---|
| Coverage | 85.8% to 96.8% | 94.0% to 97.6% | 98.1% to 100% |
| Largest bias | 0.04% | 0.04% | 0.03% |
| Stated half-width ÷ 1.96, over the true deviation | about 1.1 | about 1.15 | about 1.9 |
| How much the width varies between runs | 18% to 44% | 11% to 23% | 15% to 47% |

So the stragglers bias nothing, and the width is right on average. But a width that varies by 40% rests on about
three degrees of freedom, where the 95% point is 3.2 deviations. The likely cause is that the key lies in one
partition, whose few pairs make most of the variance, while the pairs of all partitions are counted as evidence. That
is an inference from the record, and has not been tried. The same unsteadiness was there at 3e75c8e, hidden by
intervals nearly twice as wide as they needed to be.

**Mended in 42e1ce0.** Satterthwaite's rule on the pairs' *differences* was the obvious fix, and was not used: it sees
few degrees of freedom only when the hot partition's differences come out large, and the intervals that miss are
those where they come out small. The degrees of freedom are now judged by the pairs' *sizes*, which luck hardly
moves, and halved for a lopsided group. With the same seed, coverage went from 92.3% to 98.6% at the first interval
and from 92.8% to 97.4% at the stopping one. The price is that such a group's first interval comes later.
