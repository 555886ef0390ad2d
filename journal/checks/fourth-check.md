# A fourth check

Like the others, this checker read the brief, the contract, the documents and the suite, and not the engine.

## The failure of `brief` was the judge's

All five findings were consecutive rounds of one gathered join, 1.07 to 1.17 s after all hosts but one were paused.
Had it narrowed without the paused hosts' rows? The record says no:

- It reached exact 1.20 s into a pause of 5.1 s, and all 40 groups equalled DuckDB's. No engine can do that without every row.
- Each round read a whole sixteenth of the events, some 79,500 rows, though half of the partitions had no holder in reach.
  The five updates' counts were within 0.3% of the truth, and 296 of their 300 intervals held it.
- The host that was left had all the events: queries of them that were *asked* within the pause were rightly answered.
- The quotes were another matter. Two queries of the same shape, asked 0.09 s into the pause, gathered half of them and then said
  `waiting` until it ended. Ours began some 0.15 s before the pause, and undisturbed ones had gathered and read their first round
  in 0.07 to 0.18 s. So it had most likely gathered already, although it showed no quotes as read until its first round
  was in, at 0.73 s. Only this step is inferred.

So the first guess, that the last host had everything, was wrong for the shape and right for the query. Excusing the shape would
have stopped judging two queries that really were blind.

### Three excuses that were too weak, and a proof

50f00fd, 20698fe and a51981d excused such a query by how honest its updates looked: a right exact end, no word of waiting, inputs that
advance, 85% of the intervals on the truth, no lean of four standard errors. Review found each weaker than the rule it replaced.
This file said that only a small bias could pass the last. That was false: so could vanished rows, an input that crept forward by
a millionth, and a few groups that were far off.

So the old rule is back, and looks excuse nothing. Once the cluster has healed, the suite resumes from each such update's own token,
and records the first update that has rows. A narrowing is excused only if its query was asked before the outage, ended rightly exact within it,
and **every answer that it gave within the outage is repeated by its replay**: state, snapshot, fractions, groups and cells, with nothing unreachable.
(d85c016 asked that only of the accused updates. Review showed that a mismatch beside them then went unnoticed.) `says_that_it_waits` takes no such excuse.
One thing is kept from 50f00fd: an answer that is marked exact but is wrong no longer excuses its shape.

- **Tried on a real cluster**, with one paused host passed off as an outage, so that queries outran it. All 199 replays of the census and of
  aligned, cached, gathered and exact-only joins matched. Three queries that were accused without their replays were cleared with them.
- **Doubles must agree to 1e-9, but bounds to 1e-6**, as in `fractions_are_true`. We tried 1e-9 for bounds too, and calm queries' replays missed it, at about 2e-9.
- **Two kinds of estimate cannot be reproduced**, and so can still be accused falsely. A resumed shuffle first shows rows one round past its token,
  and `max_rows` picks differently among tied groups. A lucky query that stops before exact is accused too.
- The proof trusts that a token says how far to read, and not what to skip.

The record that raised the alarm has no replays, and still fails.

## Where the time went in the two failures of `reaches_exact`

Both are from the records of `3d0079f`, at a load average of 130 to 190. Neither test was changed.

| Run | Seen from outside |
|---|---|
| `blackouts` | `cluster start` waited 5.2 s for each of five nodes that could not serve until later ones were started: 26 s of the 60. Once the last catalog member had started, coordinators were ready in 1.4 s. Then 57 queries resumed together. A shuffle took 9 s to replay 63%, and a second pass for percentiles took over 13 s. |
| `embedded` | While analysts were asking, a query in the background got one round in 2 to 6 s, where it had had several a second. The reserve gave it a round at each turn, and with `max_step` 0.01 a round was 0.6% of the table. Replaying a fifth of the table after a resume took 14 s, and reading it had taken 5. |

## A catalog that goes back in time

0865f35 promises that a catalog which is rolled back whole catches up from the workers. `old_catalog` and `old_etcd` test that under load,
and needed no new rule. Both passed on their first run against it. At 37fa00a, `old_catalog` had 308 wrong exact answers within a minute.
A longer run of its draft also lost the forgotten load's files to the sweep.

- **The first draft passed at 37fa00a**, which is how we knew that it tested nothing. It rolled back the coordinator's disk, and a local
  cluster keeps its embedded catalog elsewhere. For the same reason, `embedded` has never filled the catalog's disk.
- **The second put the true folder back** after each fault. It passed, but that folder could hold an entry that no mirror had got, and the
  suite would then have made a fork of its own. Now only the emptied catalog is put back.

## The run at 721aa98

[It broke no rule](the-check-at-721aa98.md). `blackouts` and `embedded` ran at a load average of at most 42, and not 130 to 190, so it does not show
whether the mends or the quiet made them pass.

We lost the processor time of the cancels on separate machines. `afar.py watch` was started with the cluster, and the first power loss
killed it with the nodes. Start it just before the cancels, and judge them before giving up the machines.
