# A join can make extreme values that no load could list

## The problem

Loads list extreme rows, and hot shard keys. But an ordinary row that joins a tariff with a huge fee, or a lane
with ten million quotes, is an extreme value too, and only that query's join makes it one. In a shuffled join
the mirror case is worse: one standing quote has 0.5% of all events, and a sample of the quotes either has that
one row or has not. This was found by reading the design, not by a failing test.

## Options

| Option | Why not |
|---|---|
| Read the rows that join heavy keys first | Finding them takes a scan of the whole driver. |
| Add the largest possible row to the variance | For a ratio, the bound on one row's residual is so loose that small groups lose their intervals in queries with no such keys. |
| Require the rate at which heavy keys occur in the index | A busy lane is a thousandth of the keys but is met by 7% of the rows. This would hold back every many-to-many join. |
| **Count how often the sample has really met them** | Chosen. |

## The choice

Keys are *heavy* when at most 0.5% of an index's keys hold half its sum of squares, by fan-out or by any column
that the query sums. The share of matches that hit them, times a group's keys, is how many it can expect to have
seen. Under ten, it gets no interval; above, that number is its evidence, and widens the interval like any other.

## What it costs

A heavy key that no row refers to holds back every interval until the answer is exact, because a sample cannot
tell "never" from "not yet". It also ignores scale: an outlying fee counts even where fees are a small part of
the measure.
