# Estimates for an analyst's second questions

**Problem.** Of 76 everyday questions that a model tried as a new user, 16 had no estimates, and several of those showed bare values with no notice. They were the core of pricing: whatever is
computed from each lane's average, and whatever takes a whole shipment. `make bench-questions` asks 25 of that kind.

## Sums over many groups' means

A sum of more than 128 curves had no interval, nor had one that might lack a group. Their [biases add up](bugs/aa05-curves-and-steps.md).

| Option | |
|---|---|
| Read small groups whole | It needs a sampler with a rate for each of 20,000 groups. Not built. |
| Sum rows by group and lane, and divide by the lanes' estimated means | A mean of values of both signs may be near zero, and each lane needs hundreds of rows to rule that out. Nor is a text key ever known to be complete. Not built. |
| **Pool the terms' replicates, and keep the greatest of their bounds** | Built. To the first order the sum is one total. Biases add with their signs, and a barely seen group adds all its slack. |
| **Answer the average first, exactly** | Built for rows against their lane or market, by a window or by a join on several keys. It takes one plain scan, and holds up to 30,000 keys. |

Three things go with the pooling:

- **A list settles what is missing.** A bid of 2,000 lanes used to need all 20,000 to have been met.
- **A product's second-order term adds in squares.** Each term's was the product of two half-widths. By a rough reckoning, those alone would have put 2% on an index of 20,000 lanes. Their mean is a covariance, which is now part of the bias.
- **A mean hides the variance of one of its units**, so each group's squares count `n / (n − 1)` times.

A sum of squared totals needs no list. An unseen group counts as zero, and the squares of the barely seen ones overshoot by just as much, which is its bias.

## Whole shipments

A complete fold now also keeps each key's first row in some order. That one step serves `MIN`, `MAX`, `arg_max` and `ROW_NUMBER() = 1`. Such a value is bounded by its column's range, so a difference of two
times is taken to span the whole table, and needs very many keys. An `EXISTS` that is a value is a left join to the subquery's keys. An `IN` was spelled out as three subqueries, for its NULLs, and now is one where it is only tested.

A segment notes whether a column has no zero. The other way was to count the zeros before each query, which grows with the table.

## Coverage

The new cases of the coverage table were asked by a script with fixed steps, and not by `make coverage`. An entry is the share of stated intervals that held, and their median half-width, in percent. Each row has its case's worst column.

| Case | Runs | 1/128 read | 1/32 | 1/8 | The last update |
|---|---|---|---|---|---|
| A mean of 400 lognormal means | 100 | 100 ±5,494 | 98.0 ±2.5 | 93.0 ±1.1 | 94.0 ±0.2 |
| A mean of 300 means, where long keys are cheaper | 100 | 100 ±439 | 96.0 ±0.7 | 97.0 ±0.3 | 93.0 ±0.0 |
| A bid with uneven loads | 200 | 100 ±541 | 99.0 ±1.0 | 99.0 ±0.4 | 99.0 ±0.1 |
| An index on a fixed basket | 200 | none | 100 ±11,588 | 100 ±8.5 | 98.2 ±0.6 |
| Like for like, as a ratio | 200 | none | 100 ±1,363 | 100 ±1.1 | 99.0 ±0.1 |
| The same as a gap near zero | 200 | none | 100 | 97.0 | 97.0 |
| Concentration of counts | 60 | 100 ±39 | 100 ±15 | 99.2 ±6.0 | 97.5 ±0.7 |
| Squares of groups that are mostly unseen | 60 | 100 ±643 | 100 ±148 | 100 ±35 | 100 ±0.7 |
| Rows against their partition's mean | 60 | 99.9 ±69 | 99.4 ±21 | 98.8 ±7.9 | 97.8 ±1.1 |
| From a key's first time to its last | 200 | 100 | 100 | 100 ±3,144 | 100 ±444 |
| A count of keys by their last rows | 200 | 96.8 ±17 | 95.6 ±8.2 | 97.5 ±4.0 | 96.1 ±0.6 |
| Cohorts of keys | 200 | 100 ±60 | 99.9 ±19 | 98.2 ±7.1 | 98.6 ±1.0 |
| `EXISTS` of rare partners, some of them hot | 60 | 100 ±969 | 100 ±969 | 100 ±895 | 100 ±132 |
| A divisor that is never zero | 200 | 100 ±161 | 99.9 ±44 | 99.5 ±13 | 99.5 ±1.8 |

None is short, but 100 runs have a standard error of 2.2 points, so the first two rows want a longer run. The two cases of squares were then cut to a tenth of their rows, to save time in `make test`.
With eight rows a group, the slack of the barely seen ones makes an interval useless. With thirty it is gone.

## Measured

`bench_questions.py 2e7`, with four workers on three cores of a crowded host, and lightly optimised builds. Before is one run, and after is two seeds, so times show only orders of size. Every exact answer equalled DuckDB's.

| Question | Before | Stops at | To its stop, s | To exact, s | Before, s | DuckDB, s |
|---|---|---|---|---|---|---|
| A bid's total | bare values | exact; it has intervals on the way | 1.9 | 1.8 | 0.9 | 0.35 |
| Against the lane, by a join | the same | 0.8%, after a scan | 1.0 | 1.7 | 1.6 | 0.5 |
| Against the market and month | no estimates | 12.5%, after a scan of the quotes | 1.9 | 3.5 | 0.8 | 1.1 |
| Cohorts of shipments | no estimates | 6.3% | 0.12 | 0.70 | 0.50 | 0.8 |
| Win rate, by `EXISTS` | no estimates | 6.3% | 0.09 | 0.32 | 0.42 | 0.4 |
| A mean of margin shares | bare values | 18.8% | 0.22 | 0.62 | 0.56 | 0.8 |
| A mean beside `arg_max` | no estimates | 0.8% | 0.03 | 0.65 | 0.36 | 0.9 |
| Year on year, by sign | no such rule | 0.8% | 0.04 | 0.15 | 0.13 | 0.4 |
| Growth, by sign or ±0.02 | no such rule | 6.2% | 0.11 | 0.26 | 0.17 | 0.5 |
| A gap near zero, at ±0.5 | no such rule | 4.7% | 0.10 | 0.19 | 0.16 | 0.2 |
| A mean beside `MIN` and `MAX` | exact | 6.4% | 0.15 | 0.22 | 0.12 | 0.2 |

That run found six questions still without intervals, by mistakes that were then mended: concentration, the window, the win rate by `IN`, and the three that filter out a NULL key. They have intervals in
`tests/clients/test_second_questions.py`, at 1.5 million events. **Where those stop has not been measured, and nothing has been at 100 million.**

**Worse:** the exact answer against the market takes four times as long, since each row goes through a `CASE` of thousands of branches. That of a bid's total, and of a mean beside `arg_max`, takes about twice as long.

**What broke in the full tests.** A window with 5,000 partitions and a NULL among them was planned for minutes. Its key had become a `CASE` within a `CASE`, whose cost grows as the square:
0.4 s for 250 partitions, 0.9 for 500 and 3.0 for 1,000. Such a query now runs exactly. The likely cause is that `plan/online/ends` copies a `CASE`'s operand for each branch, which was [confirmed and mended later](bugs/a-case-copied-its-operand.md).

## What still has none

| Question | Why | What would do |
|---|---|---|
| Both indexes and both comparisons like for like, at 20 million events | Their rarest lanes have a few rows, or none. With 300 lanes, all but that of two carriers have intervals. | Read small groups whole, or bound the lanes that a list has and the sample lacks. |
| Against the lane and week; cohorts and churn of customers | Over 30,000 keys, which are no shard key | Send the subquery's groups as a lookup, in place of a `CASE`. That would mend the slower exact answer too. |
| A regression over groups | No interval is carried through it. | Expand it into centred sums, as for rows. |

Each of those says so in its notice. The outer query also works out every group on one thread in every round, and each worker sends 32 replicates of each. Neither has been tried on many machines.
