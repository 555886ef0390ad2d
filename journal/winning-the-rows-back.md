# Winning the rows back

## The problem

[Allowing for the largest key](the-largest-key.md#what-it-all-cost) doubled the rows that some tables need. The independent check then missed its 5 s on seven small
machines, and the headline took 25.8x less CPU than DuckDB, against a target of 30x. No coverage could be given back, so a load had to find out more.

All figures are from two clusters with the same rows on one busy host, asked in turn with the same literals and seeds. A ratio is the median of 8 to 24 such pairs, in CPU to usable.

## What a key's values really add up to

A group feared the largest key with *every* row at the column's very end: 90 readings of 50 kWh, where the usual one is 7.

| Option | |
|---|---|
| Each load adds up every column of its keys over all earlier segments | Not built. The *n*th load would read the *n* − 1 before it, and after a race a query's census would read whole columns. |
| Slices of different segments take different positions, so that a key is never sampled whole | Not built. An aligned partner would be read once for each segment. |
| **Each segment records the most that one key's distances from its centre add up to, and a query adds those up** | `4b333c5`, `storage/build/sway.rs`. |

I had dismissed the last as far too loose, being a sum of 15 maxima. But a segment's maximum is about one far row, so the sum is 15 of those where the old bound was 90. It needs no load to have seen
another. The planner multiplies it by the steepest slope of the summed expression, and where there is none (`EXP`, a rounding) the old bound stands. It also stands where it is the smaller.

| The fault suite's meters, 60 million rows | Rows read before | After | CPU |
|---|---|---|---|
| `bill` | 17.5% | 11.4% | 0.64 |
| `use` | 14.1% | 10.1% | 0.73 |
| `seasons` | 12.9% | 8.2% | 0.76 |
| `losses` | 11.3% | 6.7% | 0.65 |
| `districts` | 52.6% | 51.8% | 0.97 |

That is all that they had lost. **Larkspur gains nothing**: its keys' rows really are far out together. Nor does a table whose keys lie in few of many segments.

### What an attack on it found

The bound was given to somebody else to break, and **it had three holes**. The search also turned up four that were older. Each is now a case of [the table](checks/coverage-at-437cddb.md). Figures are of the first interval, in 100 runs or more.

| Case | Before the new bound | With it | Mended |
|---|---|---|---|
| A `WHERE` that leaves out the column's centre, in a table with a small load | 100% | **87%** | 100% |
| A sum over NULLs or a `FILTER`, where a few keys have all their values | 100% | **92%** | 100% |
| `GREATEST`, which passes over NULLs | 100% | **87%** | 100% |
| A rounding, or a cast to an integer, was taken to change no value | **90%** | | 100% |
| `AVG(a) - AVG(b)`: a row was feared in one measure at a time | **87%** | | 100% |
| A variance of a column that spans zero | **72%** | | 97.5% |
| Far rows that alone have 9 partners, which is too few to make a hub | | **78%** | 100% |

The last had been so before too, by reading. A stranger's rows now each find the most partners in every join. Together the mends cost `margin_share_by_region` 7% more rows, `price_against_market` 4%, and the rest nothing.

My own case for the bound **could not fail**: compaction merged its six loads, so that a maximum did as well as a sum. It now has two partitions, and covers 85% with that mistake planted.

Suspected and not shown: `date_trunc` and casts to a short float are still taken to change no value, and a sought table's largest key is missed if its rows came in loads that raced.

## The largest key of other times

The rounds' log showed what the headline pays for. After the first round one lane stood at ±71%, of which its own rows explained about 2%. Working back gave a key of 33 rows, and the keys of the
months that are asked about have 27 at most. The larger ones lie in the table's first days, but a load kept one list of its largest keys, for all its bands of time.

Now each band lists its own (`f253561`). That lane begins at ±58%. At 400 million events it must still be read nearly whole, so the CPU did not move (rows 16.1% to 15.6%, but one round more).

## Foreseeing the width

That round came from the forecast, which took the strangers' part to fall as the square of the rest. It does at first, but near the end it falls more slowly, so lanes stopped at 1.2% and were come back for.
And it was doubted like a measurement, when it is known in advance.

| Change | Headline | Rounds | |
|---|---|---|---|
| Before | 1.00 | 4 | |
| The exact curve (`b707753`, as are the next three) | 1.03 | 3 | It now knew that it needed 86%, and took the remnant too |
| And the strangers' part is not doubted, nor a remnant taken in a focused round | 0.91 | 3 | |
| And the first horizon allows for every need | 1.01 | 2 | |
| And values go 1.25 times beyond their need, not 1.4 | 0.96 | 2 | |
| **Only the measured part is doubted or exceeded, and every need is allowed for** (`6b64066`) | 0.90 | 2 | Kept. It is also the least code. |

The host's load was 75, and these differences are near its noise; the rounds are not. Stopping at 3%, which is like 1% of a far larger table, the headline took 0.75. The other six queries took 0.93 to 1.00.
The meters took 0.94 to 1.09, with up to a twentieth more rows.

## Prefetching, for the fifth time

It [had failed four times](the-cost-of-searching.md#wrong-guesses), and nobody knew why. So this time it began with twenty lines of C, which read scattered pages of a mapped file and did a little work on each.

| | ns for a page |
|---|---|
| No prefetch | 339, 348 |
| The first line of every page, beforehand | 297, 323 |
| Every line of every page, beforehand | 260, 262 |
| **Every line of the page that is four ahead** | 222, 228 |
| All in cache | 172, 176 |

Earlier tries had asked for one page ahead within a segment, or for everything at once. The first is too late and stops at each segment's end, and the second mostly moves the wait.
In the engine, four ahead across segments gave the headline 0.88 and 0.91, and the other queries 0.89 to 0.99 (`26de330`, `storage/format/ahead.rs`). Doing the same for tests of a column added nothing
(0.90 and 0.88, `dc39581`), and was dropped.

Compiling the two crates of a scan in one piece each, and reserving room for the runs that a cut will find, together gave the headline 0.93 and the other queries 0.95 to 0.99.

## All of it together

On a quiet 32-core machine, `1c99d14` and `f6af7db` were restarted in turn on 400 million events of a new seed (77), three times each. Core-seconds to usable, medians of 11; the exact answers agreed.

| | `1c99d14` | `f6af7db` |
|---|---|---|
| The headline | 1.56, 1.79, 2.10 | 1.69, 1.80, 1.77 |
| `price_against_market` | 2.89, 3.35, 3.32 | 2.70, 3.14, 2.91 |
| `one_carriers_market` | 1.08, 1.22, 1.19 | 0.98, 1.13, 0.91 |
| `margin_share_by_region` | 0.59, 0.70, 0.72 | 0.62, 0.86, 0.75 |
| The mix, by its weights | 1.02, 1.18, 1.32 | 1.06, 1.21, 1.15 |

**That shows no gain for the headline or the mix**, where the pairs above promised a quarter. The old build drifted by a third within that run, and the seed matters: asked in pairs, that data gave
0.88, in two rounds where it took four. The acceptance harness, on its own data, went from 24.9x and 25.8x to 28.4x. So a tenth is the most that can be claimed for Larkspur.

## Against the first version

`baseline` took so many times the CPU of `47d50e8` to a usable answer, at 400 million events, as medians of nine pairs: the headline 2.4, by month 1.8, **by region 0.87**, one lane 1.8,
`top_carriers` 4.9, `price_against_market` 6.5, and `one_carriers_market` 4.2. The headline's figure was 2.6 to 5.3 before the intervals were widened. The baseline's intervals allow for none of those cases.

## What is left

A lane with a margin of 54 still fears 27 events of a quote that costs 11,000, since nothing says that such quotes lie in other lanes. Only something that knows the *join* could say so: the range of a partner's
columns for each common value of the driver's. That would take the lane's first width from 58% to a few, and is the largest gain in sight. It has to be kept up as either table grows.
