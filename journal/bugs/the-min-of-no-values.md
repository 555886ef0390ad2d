# The `MIN` of no values was the largest integer

JR01 and JR04. Found by a model tester of the answers.

**How it showed.** After a shuffled join, a group with only NULLs had a `MIN` of 2147483647 and a `MAX` of -2147483648, in estimates and in answers that were marked exact. An outer `MIN`
over no groups showed 9223372036854775807.

**Cause.** DataFusion's accumulators count on a group to get a row in the batch that first tells of it. A batch with no NULL and no filter marks every group as having a value. The right
side's pass of a shuffle makes groups without adding to them, and an outer aggregate with no keys has one group and no rows.

**Fix.** Both callers go through `add_to_some_groups`, which passes a filter, so that the accumulator notes each group by itself. They are the only two that number groups themselves. The exact
path's groups are DataFusion's own, and the engine's sums, sets, percentiles and deviations count their rows.

**Test.** `JR01` and `JR04` in `tests/defects/test_invented_answers.py`.

**Cost.** One bit is set for each row of a `MIN` or a `MAX`. It was not measured.
