# Stopping at a sign or a width

**Problem.** For this quarter against last, every sign was settled with 2% read, and `until` ran to the exact answer. A value near zero is never within 1% of itself.

## How far from zero

A model: a normal estimate is looked at while its sample grows 3,000 times, with the engine's half-width of 2.06 standard errors. It stops once it is `k` half-widths clear of zero.
The table has the share of 10,000 runs that stop with an interval that misses. Ten true values were tried.

| `k` | True value zero, a look every 5% | The worst other value, a look every 5% | The same, a look at each doubling |
|---|---|---|---|
| 1 | 51% | 12.6% | 12.0% |
| 2.5, as for a `CASE` | 0 | 5.4% | 5.3% |
| **3** | 0 | 4.9% | 4.8% |
| 4, the loosest share | 0 | 4.5% | 4.9% |

Three is the least of these that covers, and takes 56% of the rows that four does. A confidence sequence would stop sooner for a large difference, but every interval that is shown would be half as wide again.
A stop at a fixed width does not look at the estimate, and needs no more than the rule's 1.05.

On the engine, with up to 128 looks:

| Case | Runs | Covered |
|---|---|---|
| A difference of a twentieth of a deviation | 200, and then 1,200 that include those | 93.0%, and 96.2% |
| The same of lognormal values | 200 | 96.5% |
| A count and a total of rare rows, at ±300 | 200 | 99.0% and 100% |

## One setting, and not three

`until` takes a text, so every client has the new rules without a new field. Each cell's distance from its rule is put as the relative error that would be as far from 1%. So pacing, focus and
`share` needed no change. A value that is near zero by luck would aim the next round at the whole table, so no round is aimed at more than a third of the width.

**What broke.** An answer now has two errors: the one that is shown, and the one that stops it. One place withdrew only the first, so groups of whole shard keys stopped without their largest. An existing test caught it.

## MIN, MAX and arg_max

An extreme has a certain bound on one side, so a stop with it is honest, and the notice names it. `arg_max` is NULL until the end. A NULL in a result that had stopped would mislead a tool that shows no notices,
so such a query stops only if it names its columns.

## Not built

A saved query and a user's own `until` keep only a share. The PostgreSQL wire and Flight SQL have no setting for `columns`. Nothing tests whether a difference in the exact answer is more than chance.
