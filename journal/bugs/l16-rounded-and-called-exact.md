# L16: a rounded result was called exact

**How it showed.** With `until` set, psql was told "this result is exact" of an id of 19 digits that had become a double.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The columns of such a query are doubles, since a client is told of them before it runs. The notice did not allow for
that.

**Fix.** Each value becomes the nearest double. If one then reads otherwise, the result is not called exact, the notice says how
to get every digit, and the bounds are the doubles on either side. Python, which needs no types in advance, keeps the column's own
type.

**Test.** The two `test_L16_` tests in tests/defects/test_lake.py.

**Cost.** In Python, a column of an exact `until` answer is not a double where that would lose a digit.

**Who tried to break it.** A second engineer, who did not write it, asked for long sums and maxima under `until`, in a wrapper,
with bounds off, as CSV and from Python. Each kept its digits or said that it had not.
