# A picked row that shows no key had the interval of another group

**How it showed.** `SELECT AVG(price) FROM t GROUP BY lane ORDER BY COUNT(*) DESC LIMIT 1`, on 20 lanes that are about as busy, missed in 28 runs of 30, stops included.
So did a pick by a rank, by `= (SELECT MAX ..)` or by a `HAVING` that few pass, and an answer whose keys many groups share, such as `lane % 2`.

**Found by.** The random queries, five of which covered 38% to 58%. Two had been put down to their checker, which pairs rows by their keys, and three had not been looked at.
All five were such picks: an `ORDER BY` and a `LIMIT` over rows that their plain columns do not tell apart. On other tables of their sizes, three fell short again.

**Cause.** An interval is about one group, and which groups are picked is provisional. That is honest while the keys say which group a row is. Without them the row stands for
whichever group wins, and the interval of the one that leads for now says nothing of that.

**Fix.** Such a row has no bounds, a notice says why, and the query does not stop on it (`plan/finish/identity.rs`). It goes by the values that have been met, so a name that is
shown in the place of an id does as well. A row that a test has let in keeps its bounds once it has passed clearly. An outer query is run once more, with every row let in, to see what the others would look like.

**Test.** In `tests/defects/test_intervals.py`: `test_a_picked_row_*`, two.

**Cost.** Those queries run to the exact answer, even where the winner is clear, or the cell is the very number that it won by. Selecting the keys gives the intervals back.
An outer query that picks by a `LIMIT` or a rank is worked out twice in each round.

**Who tried to break it.** A tester who did not write it ran 28 ways to pick the busiest lane. Those by `LIMIT`, a rank, `IN`, a join or `= MAX` had no bounds. As first
written, the fix missed six, which stopped on another group's interval in 24 to 27 runs of 30: by `lane = (SELECT .. LIMIT 1)`, `>= MAX` (two), `n / MAX(n) OVER () = 1`, `n -
m = 0`, and a picked row that is joined to other groups. Those are mended. TPC-H kept its bounds. TPC-DS 47, 57 and 59 lost theirs.

A tester who did not write it then ran 26 queries that pick by `HAVING`, a filter or a join. All but one had sound bounds or none. A group that is joined to one which has only
just passed a filter, and whose key is not shown, stopped on another's interval in 17 stops of 29.

A second engineer, who did not write it, ran 32 picks. Only that same one stated bounds, and missed in 13 stops of 30. The test asks again for the notice in every update,
except under a `HAVING`.

After that: a row that only just passed is always compared with the others that may, even where the answer seems to show all its keys, since a join to one row adds none. That takes a
second run of the outer query in each such round. The shape `joined_to_a_having` shows it.

A second engineer, who did not write it, compared the first estimates of six queries that test groups, 20 seeds each, with the build before. No interval missed, and rows that show their
keys kept theirs. The new shape fails with the build before. Its name spares it the notice where a row has bounds, as for `having`. Without that it failed one run in five, on the notice
alone. The other shapes are as strict as they were.
