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

**The first replacement, 50f00fd, was weaker**, as its reviewer showed. It let a right exact answer within the outage excuse all
that its query had done. An engine that skipped the silent partitions, narrowed, and then found another copy would have passed.
So was the second, 20698fe, by less. Now the query must also never wait or name an unreachable partition, advance in every
unfinished input whenever it narrows, and lose no group. In each update, 85% of the intervals must hold the truth, and no column
may lean by four standard errors, which for 20 groups is 0.45 half-widths. (A flat 0.5 was tried first. It accused the real
record, for the "mean" of one interval, and would have accused 21 of its 65 calm queries.) A smaller bias, in a query that then ends right within the outage, is all that the old rule would
have accused and this one does not. `says_that_it_waits` does not take this excuse at all. The older excuse is tightened too: it took
any answer marked exact as proof, and now the answer must be right. Eleven new lies are planted, the reviewer's among them.

The scenario was not run again for this: the same record now passes. A query that is as lucky, but stops before exact,
proves nothing and is still accused.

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
