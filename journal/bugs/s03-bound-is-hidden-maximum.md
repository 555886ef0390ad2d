# S03: the bound of a MAX was a hidden value

**How it showed.** While `SELECT MAX(pay)` ran on a view, its upper bound was the largest value in the closed table.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Bounds come from the ranges, outliers and sizes of whole segments. That is so of sums and counts too, only less
plainly.

**Fix.** A query with a [barrier](s02-error-quotes-hidden-row.md) has no estimates, and says why. An honest interval
needs a limit on the unread rows, and none is known that does not come from the hidden ones. A view that only picks columns
of one table hides no row, and keeps its estimates.

**Test.** `test_S03_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** A reader who may not read a view's tables waits for the exact answer.

**Who tried to break it.** A second engineer, who did not write it, looked for hidden values in every update of 25 probes through 13 views, and asked
PostgreSQL for `_low` and `_high`. There were no bounds.
