# The largest key

## The problem

[One case was left](closing-the-blind-spots.md#what-was-left): a key with 1 row in each of 30 loads that ran at once covered 88%.
Two more were suspected and had no table. Both were real, and each mend showed the next case out, until one rule took them all in.

Each figure is the worst moment of the worst column, in 150 runs. "After" is [the table](checks/coverage-at-437cddb.md). The third
case's outliers were further out before, at 3 and not 2.2.

| Case | Before | With | After |
|---|---|---|---|
| 1 row in each of 30 loads at once | 87.9% | none of the mends | 99% |
| *New:* every key in each of 8 loads at once, and a few at the end of a range | 44.0% | none | 98% |
| Keys of 16 rows beyond the 99th percentile, too many to set aside | 92.6% | none | 97% |
| Keys of 3 rows among keys of one, at the very end of a range | 0%, of the 6% stated | none | 99% |
| *New:* the same, with the terms of a difference at opposite ends | 89.7% | `eb878e5` | 99% |
| *New:* keys of the table's usual size, in groups of far smaller ones | 0%, of the 20% stated | the census alone | 99% |
| *New:* keys that lie whole in one group, where the rest are spread over all | 87.5% | `762134b` | 99% |

With 10 loads at once, 100 at once, or 30 in turn, the first case had covered 97% or more as it was.

## Finding a key that stands out in no load

| Option | |
|---|---|
| Allow for the largest unlisted key in every segment | Not built. On paper a key of 30 rows in each of 16 segments is 36 times the reference data's usual key, for every table of many segments. |
| Go by the largest key in the sample | Not built. The runs that miss are just those that have not met it. |
| A sketch in each footer | Not built. To tell 1 row from the noise of the others takes about a counter for each key. |
| Count in upkeep, and keep the result in the catalog | Not built. Until it has run a query needs the first option. |
| **Count in the query, but only where loads did not see each other** | Chosen (`eb878e5`, `storage/keys`). |

That count had been turned down because "a query cannot tell which loads saw each other". It can, if each footer says which
segments its load counted. Loads in turn then pay nothing, and the others pay once on each copy, for each set of segments that a
predicate leaves. One race is enough, also with a compaction, to have all the segments before it counted. A table that never stops
taking large loads at once is counted again after each. With 120 million events in four
loads, the first headline took 1.6 core-seconds where they ran at once and 1.0 where they ran in turn, and the fourth 0.8 in both
(one run, on a busy machine).

At first a count that had begun could not be cancelled, and other tasks waited for it under a lock, which broke the fifth promise. Merely to stop it would let
queries that are all cancelled early begin it again for ever. So its progress is kept window by window, and each task that needs it takes the next. Nobody waits: the
thread that held a lock might be one that gets only idle time. The price is that the last windows may be counted twice.

Keys now go by their whole hash. By position, 30 million unique keys would seem to have some of three rows.

## An interval only for the unlucky

Allowing for the largest key raised the keys of 3 rows only from 0% to 64%. A few large values made a group's pairs so unequal that it
had too few degrees of freedom for an interval, so **the only intervals stated were those of samples that lacked them**. The shuffled
join had been mended of this, and the plain sample had not. Values now cannot take the freedom below the least that gets an interval.

## What the largest key costs

The share of the driver read at the stop for 1%, as the mean of the same 15 questions and seeds, and 30 for the headline. The
reference data has 400 million events in 32 partitions. The sales are 50 million, of customers with lognormal numbers of rows, 33 on average.

| A group allows for two keys | Headline | By region | One lane | By month | Sales by month | By month and segment |
|---|---|---|---|---|---|---|
| Of its own usual size, at any value (before) | 13.3% | 14.6% | 72.3% | 25.8% | 6.6% | 19.1% |
| Also its share of the largest, with differences in step (`eb878e5`) | 13.4% | 14.6% | 72.3% | 28.8% | 12.9% | 25.3% |
| That at any value (`762134b`) | 19.1% | 21.9% | 84.4% | 28.3% | | |
| All of the largest, and warm keys begin at twice the median (`da9c407`) | 18.3% | 20.4% | 84.0% | 28.3% | 31.5% | 81.3% |
| The same, and values are extreme from 7 deviations, not 10 (`283f22d`, kept) | 16.5% | 17.7% | 78.8% | 26.3% | 31.5% | 81.3% |

**This is dear**: the headline reads 23% more, and a table of large keys that the groups divide reads four or five times as much.
Its groups each need some 400,000 rows for 1%, whatever the table's size. `STDDEV(revenue - cost)` by lane has no interval any more at 2 million events.
It was kept because such a table and one that misleads
differ by a few keys that no load can tell from the rest, and an interval that covers less than it states is a wrong answer.

What makes it cheaper without a new hole is to leave less to sampling:

- Listing from 7 deviations took the headline from 1.78 to 1.54 core-seconds. It cost an exponential column 13% more CPU, for no
  fewer rows. Both are single runs on a busy machine. Four cases' outliers were moved in, to stay just short of being listed.
- Keys that are dealt because they are long do not count as the largest, unless their loads raced.

Letting only the *usual* values of a difference lie apart cost the headline 14.1%, and covered 89.7% one step further out. No slack
was found in the other rules: two strangers are 3.0 of them wide with a tenth read, and 95% needs 2.8. A bound on each key's *sum*,
in place of size times range, was not built. The load of one table cannot know it for a partner's column.

## Where it ends

For a key of one table there is no next case: none that is left to sampling has more rows than the stranger, or a value further out.

## Both sides of a join

In a join the stranger was large on one side and usual on the other, so a key that is large on both was suspected. Four tables of 40 groups, each with such keys,
were all covered, and it nearly went down as a false alarm. But the groups had warned each other: one of them always met such a key.
**Asked for one group alone, 2 of the 91 intervals in the first eighth of a run held the truth**, and 9 of 26 in the second (200 runs).

The stranger is now the largest of every input at once (`3868891`), and the same runs gave 91 of 91 and 26 of 26. A first try, which divided a partner's largest key by
its table's usual one, changed no figure: a filter can pick the keys that are smaller than usual. Partners with one row to a key pay nothing.

## What it all cost

It was first asked that the headline cost no more. That was the wrong order of things, and was taken back when a case of 89.7% was left because of it.

The headline at 400 million events, on a quiet 32-core machine, three runs of each commit in turn, each a median of five. The later commit also has
[two savings](the-cost-of-searching.md) worth about a tenth.

| | `721aa98` | `3868891` |
|---|---|---|
| Times less CPU than DuckDB, to usable | 32.8, 39.9, 40.7 | 32.4, 32.8, 31.4 |
| To exact | 5.65, 5.88, 6.08 | 4.62, 5.29, 5.36 |

The fault suite's meters, 60 million readings of keys with about 28 rows that fall in many groups. Medians of four or five, in one run on a busy host:

| Question | Rows read, `721aa98` | `3868891` | Core-s to usable, `721aa98` | `3868891` |
|---|---|---|---|---|
| `bill` | 11.8% | 19.7% | 0.61 | 1.33 |
| `use` | 10.0% | 14.7% | 0.31 | 0.56 |
| `seasons` | 12.7% | 12.9% | 0.33 | 0.39 |
| `districts` | 50.2% | 62.7% | 0.75 | 0.97 |
| `losses` | 6.5% | 12.9% | 0.29 | 0.56 |

That doubled the p99 of [the check](checks/fifth-check.md#the-run-at-3868891), and put its smallest cluster over 5 s. A profile showed no waste, only more rows. Looking up each row's run
once, and not three times, took `bill` from 1.51 to 1.39 core-seconds in one pair of runs, and from 1.57 to 1.04 in a noisier one.

Small lanes also lost their interval for `STDDEV(revenue - cost)` at 2 million events, so that test now asks for it by kind, and by lane for `STDDEV(revenue)`.

Two ways to win it back were not built then ([the first has been since](winning-the-rows-back.md)). A load could record the largest *sum* of a key for each column, since a key of 100 rows that all lie seven deviations out is
what a group now fears, and hardly any table has one. And where a focused value needs most of the pairs, reading the rest of it in one unsliced pass would be cheaper than slice by slice.
