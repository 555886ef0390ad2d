# Breaking the intervals

The intervals covered on the Larkspur data. To learn whether they cover on other data, someone who had not
written them made some fifty cases to mislead a sample (`tests/cluster/coverage`), and ran each on a cluster
against DuckDB. [The table](checks/coverage-at-437cddb.md) has the results after the fixes. The figures "before" are of
dcbd884, from 100 to 150 runs of 16 rounds, and those "after" from 100 to 200 runs as each fix was made.

## What was dishonest

| Case | Covered before | After | Fix |
|---|---|---|---|
| LIMIT 3 of 200 equal groups, at the stop | 64.0% | 98.4% | 1 |
| HAVING near the top of those groups, at the stop | 78.3% | 100% | 1 |
| 1.5% of values ten times the rest: mean, 1/128 read | 64.9% | 99.0% | 2 |
| The same, small groups, first interval | 91.1% | none yet; 98.2% at the stop | 2 |
| 0.8% errors of all sizes: total, first interval | 80.0% | 99.0% | 2 |
| `AVG(x / u)`, with `u` uniform on 0 to 1, by group | 51.3% | no interval | 3 |
| The same, one group | 68.7% | 64.4% with 3 alone; no interval with 4 | 4 |
| `x * CASE WHEN u < 0.0001 THEN 2000 ELSE 1 END` | 77.3% | 100% | 4 |

## What was needlessly silent

A segment counted the extreme values that did not fit its list, and a group got no interval until it could
expect ten of them. So the *fewer* there were, the longer it waited, whatever their size, and every column of
the query waited with it. Plain lognormal prices overflow a list now and then.

| Case, with 15/16 read | Cells with an interval before | After |
|---|---|---|
| Lognormal means, the 20 largest of 40 groups | 35% | 100% |
| `COUNT(*)` beside such a mean, under a filter that keeps 1 row in 30 | 0% | 100% |
| An aligned join with partners in different loads | 0% | 100% |

It also widened what it did state: a normal mean beside a lognormal sum was ±0.53% with 1/16 read, and is now
±0.31%.

## The fixes

1. **A group picked from a crowd gets a higher confidence** (`plan/finish/luck.rs`). Dividing the 5% by the
   number of groups would widen every LIMIT. So only the groups within two half-widths count: LIMIT 10 of
   Zipf groups was ±2.0% at the stop before, and still is. The first version also widened the means of groups
   that `max_rows` had picked by size, from ±1.8% to ±2.4%, for nothing. It now widens only their totals.
2. **Kurtosis replaces the count of unlisted extremes** (`estimate/tail.rs`). `(Σd²)² / Σd⁴` is how many rows
   carry a column's variance, with no threshold for a value to fall just under. Each segment records it, a
   group must expect five such rows, and each measure is judged by its own columns.
3. **An expression's kurtosis comes from the sample of all groups together**, since no load can know it.
4. **The planner warns of what the sample has not met** (since replaced by [strangers](strangers.md)). Fix 3 fails for a single
   group, because the runs that missed the tail are just the ones that state an interval. But a CASE's branches
   and a divisor's least value are known beforehand, and count as a row that was missed.
5. **Heavy keys that only certain rows join are no danger** (`execute/heavy.rs`). With events sharded by their
   own id, quotes are a lookup and their charters heavy keys. No group could expect to meet one, so none had an
   interval, although the charters' events are extreme themselves and are read in full.

On 30 million Larkspur events with 1/16 read, the worst error of the 20 largest lanes' margins over five seeds
was 6.3 to 7.8% before fixes 1 to 4, and 6.5 to 7.9% after. That of the top ten carriers was 7.6 to 10.5%, and
is 7.5 to 10.6%.

## Wrong turns

- The kurtosis was first taken of each key's *sum*. Keys just too small to be hot then carried it all, and on 4
  million Larkspur events no lane had an interval for its revenue with 1/16 read, where 31 to 34 had had one.
  A key now counts by its mean, and the same lanes have intervals again.
- A ratio is only as sure as the slices in which its two measures were out of proportion. That was counted only
  against the number of rows, and now is for every two measures. The first version passed over a count of zero,
  and covered a share of 99.8% in 26% of runs. The table caught it.

## What was still not known to a sample

Three gaps were suspected and left untested: rare values that are huge only for a small group, extremes that an
expression makes in a query of one group, and the same in a shuffled join. All three were real, and worse than
expected: see [strangers.md](strangers.md).

Some cases get no interval before the end, though one might be found: Pareto values in a lookup, Zipf keys in a
sparse shuffled join, and the mean of a constant whose errors are all listed.

## Two more, from the fault suite

- In a left join, a group that by 1 chance in 1,000 had met no row of a hub stated a count that was 7 half-widths off.
  Strangers stood only for a hub's *values*, and a count has none. They now stand for its rows too.
- A resumed query stated bounds up to 0.15% narrower at the same fractions. The pooled kurtosis was merged by an
  approximation, and so depended on the order of replies. Hiding that, by showing nothing until one more pair was read,
  failed the test that a resumed query repeats its estimate. The merge is now exact (now in `estimate/tail.rs`).

## What only 1,000 runs showed

`AVG(EXP(3 * noise))` stated an interval in its last update in 9% of runs, and those covered 88.2%. At 200 runs they had been
too few to judge. The sample's own kurtosis lets an interval through just when the largest values are still unread, and the
strangers that stand for those shrank with the unread share, as the rest of the variance does. For an expression of one
input they no longer do. The same 1,000 seeds now cover 100%, at ±17% where it was ±9%.
