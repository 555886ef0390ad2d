# Answers were handed to the wrong subqueries

**How it showed.** A count of 7 for 500, where an `IN` had an empty subquery and what it sought held a subquery too.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A block's subqueries were matched with their answers by their order. An empty answer dropped the sought expression, and with it one of them.

**Fix.** They are matched by their plans.

**Test.** `test_an_empty_answer_does_not_hand_later_answers_to_other_subqueries` in `tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, mixed subqueries that are repeated, dead, empty, or differ only in a cast or an
outer key. All were right, but [two that call `random()`](a-random-operand-in-an-on.md) were given one answer.
