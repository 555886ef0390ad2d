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
  in 0.07 to 0.18 s. So it had most likely gathered already. Only this step is inferred.

So the first guess, that the last host had everything, was wrong for the shape and right for the query. Excusing the shape would
have stopped judging two queries that really were blind. Now a right exact answer within an outage excuses its own query, and no other.
The older excuse is tightened: it took any answer marked exact as proof, and now the answer must be right. Four new lies are caught:
finishing without the missing rows, being right only once they are back, and narrowing beside a lucky twin or a wrong one.
The old rule missed the last.

The scenario was not run again for this: the same record now passes. A query that is as lucky, but stops before exact,
proves nothing and is still accused.
