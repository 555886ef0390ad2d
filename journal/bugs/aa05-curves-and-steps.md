# Curves and steps (AA05, AA07, AA08, AA09, AA10, W27)

**Found by** a model tester of the estimates.

| Id | How it showed | The cause | The fix | The cost |
|---|---|---|---|---|
| AA05 | A mean of 120 days' growth covered 0% | The terms' biases add up while their errors cancel | Each value carries its signed bias, to the second order. A sum's half-width gains 1.5 times the total. | Next to no width where biases cancel. Four more variances for each quotient of a nested query. |
| AA08 | Means of groups of 16 rows covered 83% | One row met was taken for 512, so an unread outlier for a small part | A group that is less than its own pseudo-observations has its sum's error divided by the rows counted, and not by those estimated. | Only groups of up to three units, by at most the inverse of the share read. At first they spanned the column's whole range, outliers that had been read included, which was up to 174 times as wide. |
| AA09, AA10 | A percentile at a gap, or a `FLOOR` near a whole number, stopped only when it was a step off | The step was dropped at one half-width | It is kept until 2.5, as for a `CASE`. | Near a step, up to six times the rows. |
| AA07 | A running `MAX` or `AVG` over 13,000 groups showed nothing for 30 s | Each row went through its whole frame | All frames fold over shared runs (`outer/runs`), as sums of totals did. | An extreme of 32 rows or more is widened as if they were the next power of two. |

W27 was suspected, and is not there. `plan/online/ends` follows `date_trunc` and short floats, which a test now holds it to. A sought table's keys come from the census, which
`storage/tests/storage/large_keys.rs` tests with loads that raced.

**The tests** are in `tests/defects/test_curves_and_steps.py`.
