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

## The first choice

Keys are *heavy* when at most 0.5% of an index's keys hold half its sum of squares, by fan-out or by any column
that the query sums. The share of matches that hit them, times a group's keys, is how many it can expect to have
seen. Under ten, it gets no interval; above, that number is its evidence, and widens the interval like any other.

## What it cost

A heavy key that no row refers to holds back every interval until the answer is exact, because a sample cannot
tell "never" from "not yet". It also ignores scale: an outlying fee counts even where fees are a small part of
the measure.

## What replaced it

Both halves of that rule failed on data that someone else had made.

- **It judged keys by the index alone.** A key with 320 rows among 400,000 is not half of any sum of squares, but
  one row in 500 joined it, and small groups covered 45%. And the rows with a NULL key counted as one key, the
  heaviest, which hid that hub in some queries and held back every interval in others.
- **"Never" held back whole queries.** With events sharded by anything but their quote, a question about one lane
  had no interval until it was exact, because of 15 charters in other lanes.

Since `e6bb7b1`, an index whose largest key is ten times the usual gives each key a class by its weight. The
sample's *matches* are weighed by those, and their kurtosis says how many a group needs, with no threshold for a hub
to fall under. Until the heaviest keys have been met five times, they are allowed for as
[strangers](strangers.md) of the greatest size that the ranges allow. That interval is honest, and can be useless:
one lane's margin, with events sharded by lane, was ±10,000% with a sixth read and ±450% with 94% read.

It could be tight if the charters' events were known to be extreme themselves, as they are in a query with no
filter. Joining the extreme rows unfiltered would show that. It was not built: a key that is busy in the table but
rare under the filter would then pass for one that is set aside.

**A hub makes a small sample inside a large one.** With one key hot on both sides of a shuffled join, a Pareto mean
covered 88% at the stop. The errors were all on the low side, by 1 to 2% of the value. The 480 rows of a group that
joined the hub had the usual tail, and when the sample did hold a large one, Satterthwaite's rule found under 8
degrees of freedom and withheld the interval. *So only the samples that lacked it spoke.* That rule now only
widens, a hub's rows get strangers of their own, and the same query covers 97.7% (`4dec341`, 60 runs each).

Since `e1e220c` no heavy key is taken to be set aside, and every group allows for one that is unmet
([closing-the-blind-spots.md](closing-the-blind-spots.md)).
