# Misleading the rule

[The rule](one-rule-for-intervals.md) had covered every old case. Someone who had not written it then read the code, tried about 100 queries
against `f8a9913`, and found twelve that it got wrong. Each is now [a case](checks/coverage-at-437cddb.md). Coverage is that of the first update, in 200 runs.

| Case | Covered | Cause | Mend |
|---|---|---|---|
| A date plus a column of days | 0% | Its bound added seconds to days, and the estimate was then cut down to that bound | Times are converted. And an estimate outside its own bounds now gets no interval, which would have caught this. |
| `LEAST(a / b, cap)` where `b` can be 0 | 0% | A quotient's bound left out zero, as a sum of infinities needs none | Beneath whatever can make an infinity finite, zero counts |
| A median of some 0/0 | 0% | That NaN has its sign bit set, and sorted first | All NaNs sort last |
| A left join's unmatched keys, grouped by the partner's key | 16% | Groups were taken to be keys, but this one is many | Only a key that cannot be made NULL by a join counts |
| Two tables with the same shard keys, shuffled on another column | 52% | A slice of each met only the same slice of the other | The right side is cut into blocks |
| One restless key among steady ones; the same with a small hot key | 81%, 89% | All its rows made one square, while the steady keys lent it their degrees of freedom | Every key that is cut up has up to 16 strata, and see below |
| An outlier in a lookup that has its own fan-out | 88% | Rows and excess were added | They are multiplied there |
| The square of a mean near zero | 89% | The tangent is flat | A product allows for the product of its errors |
| `ORDER BY key, mean LIMIT 3`; a tie, a comparison or an IN that picks | 15% to 43% | Only the first sort key, and plain comparisons in HAVING, were seen to pick | Every estimated key and test does |
| The lowest 5 of 400 equal counts | 91% | The allowance for picking assumed that half of the misses lie on each side | It does not |

All but one were a bound that was not a bound, a design that was not the one derived, or a function that was not straight. That is the gain of
having a derivation: it says which of its premises failed.

**One was a fault of the rule.** With its 16 strata the restless key covered 96% in the first of 8 rounds, but 89% in the first of 128. It then has four
rows in two pairs, each at one end or the other. One time in eight all four agree, so the variance is 0 and the error is 4 bounds, against a half-width of
3.6. I had worked out the worst case only for units at *one* end, among zeros. The pseudo-observations now lie at both ends, as Agresti and Coull's do.
Taking the whole range as the bound would also have covered, at up to twice the width in place of √2 times.

**My wrong guess** was to cap a doubtful variance at that of all its rows at the bound. That is sound if the bound is, but in two of these cases it threw away a measured
variance that was right. The cap now limits only the doubt, and never the variance.

**One thing was left.** The first case's mean happened to be near zero, so the trial's analyst settled for ±120%, and her stopping intervals covered 89%. A relative
target that loose stops when the *estimate* strays. No fixed-sample interval survives that, and at 1% the effect is nothing. The case's mean was moved away from zero, and
[the derivation](../docs/estimator.md) states the limit.
