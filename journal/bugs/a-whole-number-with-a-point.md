# 16777217.0 went into a FLOAT as 16777216

**How it showed.** pandas writes whole numbers so when their column has a NULL.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [The guard](narrow-columns-changed-values.md) knew whole numbers only without a point.

**Fix.** Zeros after the point are passed over.

**Test.** `test_L11_nor_does_a_column_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it tried six more spellings. With a sign, a space, a bare point or more zeros it was refused.
`1.6777217e7` is taken for a fraction, and rounded.
