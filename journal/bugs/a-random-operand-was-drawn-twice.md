# A random operand was drawn twice

**How it showed.** `WHERE random() BETWEEN 0.2 AND 0.3` kept 24% of the rows. A COALESCE whose last argument was a constant gave NULL.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** BETWEEN, COALESCE and some INs are written out as comparisons or a CASE, each with a copy of the operand.

**Fix.** A `random()` in such an operand is drawn in a step ahead (`sql/ahead.rs`). So is a correlated value that is sought with
`IN (SELECT ..)`, which used to be refused. The SET of an UPDATE has no step ahead, and refuses such an operand.

**Test.** `test_a_random_operand_is_drawn_once` and `test_a_correlated_value_may_be_sought_in_a_subquery` in `tests/defects/test_plans.py`.
The ON of a join has [a fix of its own](a-random-operand-in-an-on.md).

**Cost.** That refusal.

**Who tried to break it.** A second engineer, who did not write it, put `random()` in thirty more places. It was [still drawn
twice](a-random-operand-in-an-on.md) in a mean and in a correlated subquery.
