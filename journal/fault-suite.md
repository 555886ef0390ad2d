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
| With five of six workers paused, queries said `running` throughout. | Fixed in 71ab86e: [bugs-rounds.md](bugs-rounds.md). |
| A resumed stream begins with no rows. | The clients pass over those lines. |
| Truncating a worker's files kills it. | Accepted: it repairs them when started again. |
| At 3e75c8e, a join that sums a heavy-tailed column of the partner, or matches 4% of the rows, stated its first interval late or never: in none of 2,400 straggler runs, and none of 218 gathered joins. | Honest, but useless. The suite's costs were made uniform and that join wider, so that it has intervals to judge. That fixes nothing. |
| At a load average of 330 on 32 cores, seven shuffled joins were still advancing, but not exact, after 60 s. At 400 to 640, 43 queries missed their limit. | Open. The limit stands. |
| With the leader of upkeep harmed four times, a retired worker that held nothing was unlisted after more than 120 s, at a load average of 600. | Open. |

## Where the suite itself was wrong

- Its first outage spared the host with two workers, which held a copy of everything. That case now tests only
  that two workers of one host do not count as two hosts.
- The stragglers' heavy rows were at first too few to be partitioned, so they were one file that any worker
  could fetch. The check on the slow machines' share of the copies showed it.
- It gave a retired worker 60 s to be unlisted, with 60 s of history that still named it. The limit now counts
  from the end of that history.
- It took the silence of a coordinator that it was killing for a missed line.
