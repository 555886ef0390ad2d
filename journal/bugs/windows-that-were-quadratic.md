# Four kinds of window took quadratic time

**Found by.** A model tester of the engine (EA07, EA08). W44 was known.

| How it showed | Cause | Fix |
|---|---|---|
| A rolling `MEDIAN` of 100,000 rows took 142 s. | Each row sorted its frame. | A frame is kept in a tree, and the percentile is sought from where it last was (`quantile/ranked.rs`). |
| `SUM(x) OVER (ORDER BY year)` of 5 million rows took 127 s. | With each batch, the end of the peers was sought from their start. | Batches of nothing but peers are joined before the window (`physical/peers.rs`). |
| `IGNORE NULLS` over a million rows took a minute. | Each row searched its frame. | The rows that have a value are listed once for each batch (`physical/ignore_nulls.rs`). |
| A running sum or variance of `DISTINCT` values took minutes. | Each row went through all the values so far. | The plain aggregate is given each value when it first comes (`physical/first_seen.rs`). |

**Tests.** `tests/defects/test_large_windows.py`. Tests of cancels and time limits had used a rolling median as their slow window, and use a running sum of a dear function in its place.

**Cost.** A frame's values take about twice the memory in a tree. A long run of peers is held twice while it is joined.
