# A stray row made a retention empty a table

**Found by.** A model tester of the records against the promises (RA01, RA02, RA07). W01 was a known issue.

**How it showed.** A table whose newest row was two years old got one row of today. Within five seconds its retention had deleted all the others, and
undoing that load left the table empty. Clocks that had always been wrong did the same. With `max_queries` at 0 for all users, no retention ran.

**Cause.** Age counted from the newest row, whatever had put it there. An undo made each later expiry again, as if it were somebody's DELETE.
And the cluster planned its own deletions as a user.

**Fix.** The catalog keeps the day that each retention counts from. That day moves along the days that have rows, and stops before an unusual gap until an admin
confirms it (`correct/jumps.rs`). Gaps are judged, and not the size of the step or of the expiry, so that a year of days in one load expires the rest unasked.
An expiry is recorded with its day, and an undo makes it again only if the table has a row of that day without the load. The cluster's own deletions pass no user's admission.

**Test.** tests/defects/test_retention.py, `test_rows_outlast_clocks_that_no_node_*` in tests/defects/test_remnants.py, and the unit tests in `correct/jumps.rs`.

**Cost.** The catalog's format is 16. A feed that pauses for over a week expires nothing more until it is confirmed. The time column is read when the newest day moves
by over a week, and again as a held table changes, for at most a twentieth of the time. An undo across an expiry makes the later corrections again. It may bring back
rows that were due anyway, until the next pass, five seconds later. A jump from before the history that is kept, or within the first load, of a table that has never had a retention is noticed only if at most two days follow it.

**What the first fix missed.** A model tester of it emptied a table by a stray row in its first load (TC03), and by many wrong days, which set the usual gap themselves (TC04).
Only gaps that have been passed count. Undoing a load that had bridged a jump brought nothing back (TC05): such an expiry is left out, and the reckoning is put back.
A restore let the held rows expire (TC02), so a backup has the day that each retention counts from.

Three stray days in a first load still emptied it, so the first reckoning begins a fifth of the days back. Beginning at the middle would hold back a table of two old days and today.

Twenty stray days beside thirty real ones did too. The first reckoning now judges each gap by what follows it: fewer days than precede it, or under a fifth of the rows, are in doubt,
unless they are more days than the gap has. That also ends the holds at a short pause long ago. **No rule can go further.** A table of 30 old days and 30 recent ones, with as many rows on each,
is the very table for which an admin sets a retention, and that expiry must run unasked. Wrong dates give the same bytes.

A restore confirmed a jump whose earlier rows were away (LC01), since a backup has only the day. Now a `newest_day` that precedes all of a table's rows confirms none of them.

**What a model tester of the core found next.**

| | Cause | Fix |
|---|---|---|
| RD09: rows of 1970 and 2000 let a stray through | The usual gap came from whatever days the table had | It comes from the days that the reckoning has passed, and a long gap is usual only if most are |
| RD07: a stray was not held while the real rows were away | The gap from the reckoning to the first row counted only if a jump was held | It always counts. That covers LC01 too, whose own rule is gone. |
| RD06: an undone load left a jump confirmed | The reckoning was put back only if an expiry had followed | It is put back whenever the load may have led it on |
| RD08: an undo brought back rows that were due anyway | An expiry was made again whole, or not at all | It is counted from the last day that remains, as far as the segments' statistics show that |

The median was a bad guess (PE01, PE02, PE12): a young table's one gap to 1970 became its pace, and two adjacent days a month had none. A gap is now usual if it recurs, judged anew at each step, and none of over a year is.
Undoing the load of a confirmed day takes back the confirmation (PE03).

**What model testers of rights and of the operator's tools found after that.** The tests are in tests/defects/test_gaps.py.

| | Cause | Fix |
|---|---|---|
| OF01: two late rows, or two confirmed pauses, let a stray empty a daily table | A gap that had recurred was usual, whatever had come since | It must also be due: the table is still about so sparse, or its days come in runs of one length. That only adds holds. With no pace at all, a monthly table would need confirming each month. |
| A mistyped `newest_day`, or the day of an ended retention, confirmed later strays | The reckoning went back to the newest row unchecked | A confirmation moves to the last day that has rows. A reckoning whose day has none goes back to one that it came by, or begins anew. |
| PE04: an undo brought back rows that other loads had made expire, and took back a later confirmation | It asked only whether the load had a day in between | The reckoning is followed again over the other rows (`correct/recount.rs`), and confirmations are marked |
| PE05: a restored table lost its pace | A backup had only the last day | It has the earlier ones, and a restore goes over them |

A daily table that turns monthly needs three confirmations. Such an undo reads the time column once for each expiry, and a restore takes up to 32 more statements for a table with a retention.

**And a model tester of the core.** RF06: an expiry that an undo overtook still counted from the undone day, since a held stray kept the newest day the same. It now commits only if the reckoning still reaches its day.
RF08: the second of two undos did not know that the first had counted an expiry anew from its own load's day. It now replays whenever an expiry and then an undo have followed its load.
OF15: a stray that was loaded before the real rows became the first reckoning. That is now checked against the present rows too.
A model tester of these fixes found that three late rows still made a table of three days look sparse (PG09), and that runs of two weeks were held (PG12). Both rules were narrowed.

**After these fixes** 496 random histories of loads, undos and expiries lost and doubled no row. They include the 13 that had lost rows before.
In five others, undoing a much older first load left the real days held as a jump. `ballpark status` shows that, and no row is lost.

That hold is meant: the same steps are those of an admin who undoes the real rows to load them again, beside a stray. Counting from the stray would expire them as they came back (RD07).

**Two more finds of a model tester of those fixes.** The tests are `test_PG10_*` and `test_PG11_*` in tests/defects/test_gaps.py.

| | Cause | Fix |
|---|---|---|
| PG10: a day that was confirmed on an empty table let a later stray near it expire every real row | A day that no row preceded was kept, since a restore confirmed its backup's days one by one, and their rows may have expired | Such a day can only put the reckoning back. A restore gives all its days in one statement, `counted_days`, which confirms no rows. |
| PG11: undoing the last day of a confirmed jump brought all the expired rows back | The confirmation stood only with a row of its very day | It moves to the last day that is left of the run that it ended. Any day that is left would not do: that may be an earlier stray (PE03). |

Such an undo reads the time column twice more. A restore takes one statement where it took up to 33. An earlier release's `restore` command no longer brings back the days that have no rows.

**The guesses were then removed**, and `counted_days` with them: [a retention is held at every long gap](../holding-a-retention-at-every-gap.md).
