# I13: an infinite answer had a finite interval

**How it showed.** `AVG(revenue / miles)` with one shipment of no miles stopped within 1% of a finite number.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The bound of a quotient left a divisor of zero out.

**Fix.** A quotient is unbounded if its divisor may be zero, and so is a logarithm, a remainder of floats, and a sine or the like
of a column with a NaN. A stored range, `NULLIF`, a `CASE`, a `FILTER` or a predicate on the table can rule zero out
(`online/zeros`).
A fractional power of what may be negative is unbounded too.

**Test.** In `tests/defects/test_intervals.py`: `test_I13_*`, two.

**Cost.** Segments do not record whether a column of both signs has a zero. So an unguarded quotient by one has lost its interval
even if it has none. `NULLIF(x, 0)` brings it back.

**Who tried to break it.** A second engineer, who did not write it, tried nine guards that let a zero through, and none stopped on a
finite answer. Some sound guards had lost their interval: [those are mended](filters-that-keep-a-divisor-from-zero.md).
