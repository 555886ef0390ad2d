# What a chart left out, and the moment of an answer

Found by trying the console in a browser. The last is the rest of KA10.

| How it showed | Cause | Fix |
|---|---|---|
| A month by ten lanes drew seven lines, and not the largest | There were seven colours, for the first seven names | Ten colours, solid and dashed. Of over 20 lines the largest are drawn, and the rest are named and on the next page. |
| A text month by event type drew 40 of 180 bars | 40 was what could be labelled | Every row has a bar, and pointing names it. Two keys make coloured groups. A text such as `2026-01` is a date. |
| `SELECT month, total, lane_id` charted `lane_id` | With no estimates, the last number was the measure | It goes by the column's name, place, type and variety. That is still a guess, so a menu has the others. |
| *Carry on* after a change gave the old snapshot's answer as "Exact", with no time | A resumed query keeps its snapshot, rightly, but nothing said so | It says when the query was run. The console cannot tell whether the table has changed since, so it always does. |
| A saved query reopened with a looser target | The catalog had no field for its number of groups | It is a comment after the stored SQL, as a view's origin is, so no format changes |

To draw the largest lines by their estimates is to pick the luckiest. So those get the allowance that a table gets when it is sorted by an estimate.
Summing the small lines into one called "other" was rejected: a sum of averages means nothing, and its bounds are not known.

**Test.** tests/clients/test_console_charts.py and test_console_claims.py.
