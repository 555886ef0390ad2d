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
Now the query must also never wait or name an unreachable partition, and 85% of each update's intervals must hold the truth.
`says_that_it_waits` does not take this excuse at all. The older excuse is tightened too: it took any answer marked exact as proof,
and now the answer must be right. Eight new lies are planted, the reviewer's among them.

The scenario was not run again for this: the same record now passes. A query that is as lucky, but stops before exact,
proves nothing and is still accused.
