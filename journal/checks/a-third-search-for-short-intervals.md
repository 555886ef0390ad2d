# A third search for short intervals

An engineer who had written none of the fixes searched `490106c`, against DuckDB. A query that looked short on its first 20 to 500 seeds was asked hundreds of times more.

| What | How much | Found |
|---|---|---|
| Random nested queries that pick, count conditionally and outer-join, on 12 large lanes and a tail of 40 small ones | 74 queries, 40 or 400 seeds | [A divisor that strayed far](../bugs/a-divisor-that-strayed-far.md) |
| Choices, quotients and picks at set distances from their gates | About 100 queries, most of 20 groups | [Gates at a low confidence](../bugs/gates-at-a-low-confidence.md) |
| Guards of a divisor | 32 queries | [Two that were none](../bugs/a-guard-on-an-optional-partner.md) |
| Projections clustered by a number and by a day, with partners that are missing or extreme: fresh, after a load of outliers, and after an undo | 4 queries in each state, each served by its projection, 200 or 600 seeds | Nothing: every column held 95% to 98% |
| `RANK` and `DENSE_RANK`, with `NULLS FIRST` and without, over unseen groups and NULLs that are yet to have a value | 17 queries, 20 to 130 seeds | Nothing: no rank missed |

What was tried on each earlier fix is at the end of its own file.
