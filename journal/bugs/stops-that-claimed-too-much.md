# Stops that claimed more than they knew

N08, JR02, JR03, JK07, and a lead on `HAVING`. Found by model testers of the answers, and of clients' records.

**How it showed.** A query stopped "within 1%" while its `MIN` had one bound, or each rank was anywhere from 1 to 30. A top N whose first key tied lost a group that was in by 12%. A focus on
a lane stopped with 2 of its 30 orders. `HAVING AVG(x) + 10000 > T + 10000` lost a group that the plain form kept.

**Cause.** Each shape had an exception of its own. Extremes and ranks were not judged, only the first estimated key of an order was, any focus switched off the rule for groups that are read
whole, and a tolerance was a share of whatever the two sides were written as.

**Fix.** [One rule](../one-rule-for-stops.md).

**Test.** `tests/defects/test_stops.py`, `JR02` and `JR03` in `test_invented_answers.py`, and `JK07` in `test_sent_again.py`.

**Cost.** A query with an extreme or a rank beside its means mostly runs to its exact answer, unless `columns` names the means.
