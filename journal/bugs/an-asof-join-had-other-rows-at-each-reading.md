# KA07: an ASOF JOIN had other rows at each reading

**Found by.** A model tester of the core, by asking which parts of a query are read twice.

**How it showed.** The right side had tied times. Over one CTE, `SUM(rate)` less `SUM(rate) .. WHERE rate_id >= 0` was 136,273,800, marked exact. With no CTE, 283,800 rows had a `rate` under `MIN(rate) OVER (PARTITION BY lane)`. With no ties, both were 0.

**Promise.** A CTE has the same rows wherever it is used, and an exact answer is one that a single machine could give.

**Cause.** A tie is broken by the columns that a reading needs, so two readings take different partners. `is_unsteady`, in `sql/once`, does not count an `ASOF JOIN`. So such a CTE is not run once, and `plan/nested` reads the join twice for a window or for several distinct counts.

**Test.** tests/defects/test_read_twice.py, `KA07`.

**Fix.** An `ASOF JOIN` counts as a step that breaks ties, like a window or a `LIMIT`. So it is run once, and never copied.

**Cost.** A query that needed two readings of it for its estimates has none, and a CTE over it is stored while it is used. Neither was timed. A view over it that a query names twice takes no filter down, even with no ties: a model tester saw a join of 12 million rows made whole for two lanes of fifty.
