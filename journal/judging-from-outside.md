# Tests judge the engine from outside, and are shown to bite

## The problem

The promises are about what a client gets from real processes. A test that parses updates with the engine's own
types, or asks the engine whether its answer is usable, passes whenever both sides share a mistake. And a coverage
test that cannot fail is worse than none.

## The choice

`crates/referee` uses no crate of the engine. It knows the binary's commands, the HTTP stream, `/proc` and DuckDB.
The tests, `ballpark bench` and `ballpark analysts` all use it, so "exact", "usable" and "covers" have one meaning.
Its client checks the contract on every line, so each test that reads a stream also tests the stream. The price is
a second, small HTTP client.

DuckDB runs in a Python subprocess. Its Rust crate would add its C++ to every build; that was not tried.

## Does the coverage test fail when the estimator is wrong?

Three faults were patched into `crates/estimate` at dceaf2c, one at a time, and never committed. Each ran
`coverage::intervals_of_the_mix_cover`: 4 million events, six queries, 150 seeds, 16 verdicts.

| Patch | Lowest coverage | Verdicts short | The test |
|---|---|---|---|
| None | 96.7% | 0 | passes |
| `interval::half_width` returns half as much | 75.0% | 12 | **fails** |
| It returns the textbook 1.96 standard errors | 91.8% | 2 | **fails** |
| `total` scales the unread part by 0.95 | 94.1% | 0 | passes |

The last row was a wrong guess: the test was expected to catch it. At this size the first intervals of totals
are ±15% to ±40%, and the stopping ones come when little is unread, so a bias of 5% fits inside both. Ratios cancel it.
At production size it would be fatal. So there is a second test,
`first_estimates_of_a_total_are_right_on_average`. The engine is off by −0.17% ± 0.09% on a joined count; with
the patch it is off by −4.85% ± 0.09%, and the test **fails**.

The first row also shows slack. Most verdicts are at 99% or more, and the headline's stopping intervals are 1.7
times as wide as textbook ones, which cover 94.8% there. Width is paid for in rows read.

## The generator

Every value is a hash of (row, purpose, seed). It follows the reference SQL script's distributions, not its exact
values, which depend on DuckDB's hash. Both at 10 million events:

| | SQL script | `ballpark generate` |
|---|---|---|
| Events with a quote | 98.998% | 98.999% |
| Events of the hottest quote; of the median one | 49,698; 12 | 49,763; 12 |
| Quotes on lane 1, carrier 1, tariff 1 | 6.99%, 6.20%, 7.32% | 6.97%, 6.12%, 7.37% |
| Charters | 8 | 8 |
| Median cost for a mile; deviation of its logarithm | 2.045; 0.331 | 2.046; 0.331 |
| Median days from quote to event | 5.44 | 5.48 |

The analysts' questions were first drawn independently by weight. In a pool of 40, a query of weight 15 made up 7
of 268 asks. Each hundred now holds the weights exactly.

## The analysts' truths come afterwards

`ballpark analysts` used to find the truth of every question before the clock started, so that each analyst could stop
at the referee's "usable". That took two exact runs a question, at up to 75 s each on 16 billion events. So the figures
at that size came from a script that took the engine's word and checked nothing, and could not be repeated.

Since 3c77911 an analyst stops on `relative_error`, as a real one must, and the updates that she saw are kept. The waits
are printed at once. Then the truths are found, with the run's own exact answers standing in for one of the two runs, and
each wait is judged again: it ends at the first update that is usable by the truth.

The risk is that the engine ranks groups by estimated size, so an analyst may stop while the true twentieth is over 1%.
Such a wait counts as infinite, though she would have had an answer a moment later. In a first run, at 150 million events,
that was 0 of 323 queries, and the two tables were the same.

The truths had also warmed the cluster, unannounced. Now each query is asked once beforehand, and those times are printed.
