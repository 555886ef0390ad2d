# Picked groups and unlucky cells were covered too seldom on one deal

JR06 (N12) and JR07 (N09). Found by a model tester of the answers.

**How it showed.** On a dealt table, the total of groups that an earlier estimate had picked was covered 63% to 93% of the time, over new seeds. And the 8 unluckiest of 1,024 cells, each within one
partition, stayed at 94%.

**Cause.** The rows that made those groups look large lie in the few runs that the estimate read, and the variance is taken within runs. The excess is about `p G z² / R` times the variance, for
`G` picked groups and a share `p` of `R` runs, whatever the column's other values. A dealt table was exempt from scattering. For the cells, [the deal fixes the totals of 256 blocks](few-blocks-of-one-deal.md),
and no factor allowed for their variance.

**Fix.** On a dealt table or a projection, a query is scattered if it adds up more than eight values that it lists: by constants, by `VALUES`, or by a table that has rows for under nine tenths of them.
A join to a dimension is not, nor is a list whose values are each a group, as a bid's lanes are. And wherever ranges of a stored order are read, `α` is multiplied by 0.75.

| Not taken | Why |
|---|---|
| Scatter every query that joins by a column with many values | That is the headline query. |
| 1,024 blocks to a partition | Four times as many ranges, where 256 already cost up to 30%. |
| Widen only the cells that lie in one partition | Their degrees of freedom do not show it where each row is a pair by itself. |

**What is left.** Picks that are stored as a flag in a table with a row for every value look like any dimension. No allowance gives every cell of every deal 95% for certain.

**Test.** `JR06` and `JR07` in `tests/defects/test_invented_answers.py`.

**Cost.** A total over a list pays for scattering. At 95%, intervals from ranges are 6% wider, so a usable answer reads about 13% more rows. Both are worked out, and neither was measured.
