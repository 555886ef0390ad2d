# A subquery that was correlated under an OR failed

**How it showed.** TPC-DS query 41 failed with "Physical plan does not support logical expression ScalarSubquery", once the
simplifier had been replaced.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The new one lifts a key that every alternative has out of the OR, but took no column of the outer query for a key.

**Fix.** It does.

**Test.** `test_a_subquery_may_be_correlated_by_a_key_that_every_alternative_has` in `tests/defects/test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it,
tried computed keys and casts under the OR, and found [a wrong answer and a refusal](a-correlated-key-that-was-simplified.md).
