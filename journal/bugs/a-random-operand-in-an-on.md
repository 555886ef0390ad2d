# A random number was still drawn twice in an ON, a mean, VALUES and a subquery

**How it showed.** `ON random() BETWEEN 0.2 AND 0.3` kept 24% of the pairs. `AVG(CASE WHEN random() < 0.5 THEN 1 END)` was 0.997. A COALESCE that ends in a constant gave NULL,
if it was in VALUES or began with a correlated subquery that calls `random()`. Two such subqueries that were written alike were equal.

**Found by.** The engineer who tried to break [the first fix](a-random-operand-was-drawn-twice.md), for the mean and the subquery.

**Cause.** [The first fix](a-random-operand-was-drawn-twice.md) draws in a step ahead, which a pair of rows and a cell do not have. It did not look into subqueries,
and an AVG is copied too, into a sum and a count. A subquery that is answered first is known by its plan.

**Fix.** Each side of a join draws a number for each of its rows, and a pair's is mixed from the two. The sum and the count of a mean share one draw. A correlated
subquery that draws is computed ahead, and is never answered first. VALUES refuses such an operand, as the SET of an UPDATE does.

**Test.** `test_a_random_operand_in_an_on_is_drawn_once`, `test_a_mean_draws_its_random_numbers_once` and `test_a_random_subquery_or_cell_is_not_drawn_twice`
in `tests/defects/test_plans.py`.

**Cost.** That refusal. A pair's number has 32 bits, and depends on those of its two rows.

**Who tried to break it.** A third engineer, who did not write it, put `random()` in twenty more places, among them left and semi joins, a side of one row,
variances and a simple CASE. It was drawn twice only in [a BIT_XOR over a window](a-range-missed-the-peers-of-an-endless-key.md).
