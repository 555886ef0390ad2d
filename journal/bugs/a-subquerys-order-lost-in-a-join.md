# A subquery's order was lost in a join

**How it showed.** `SELECT id FROM (.. ORDER BY amount) WHERE id IN (SELECT ..) LIMIT 5` gave any five rows, and so did a correlated subquery in the select list.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Such a condition or value becomes a join, which keeps no order.

**Fix.** The rows are numbered before that step, and sorted by their numbers after it (`plan/sql/order.rs`).

**Test.** `test_a_subquerys_order_holds_through_a_condition_or_a_value_that_is_a_join` in `tests/defects/test_plans.py`.

**Cost.** A second sort, for such queries.

**Who tried to break it.** A second engineer, who did not write it, took the first rows of a sorted subquery through NOT EXISTS, ALL, two INs, and a
correlated value beside an IN. The order held each time.
