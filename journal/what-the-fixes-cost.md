# What the fixes cost

Each `bug-*.md` says what its own fix cost. This is the sum, from `255d56e` to `57ee71b`.

**CPU.** The query mix at 20 million events, on one fixed layout, in three alternating runs on a machine that ran nothing else.
The figures say how many times less CPU than DuckDB's exact answer takes. The ranges overlap, so the loss of some 5% is not certain.

| | `255d56e` | `57ee71b` |
|---|---|---|
| To a usable answer | 5.6 (5.4 to 5.7) | 5.3 (5.1 to 5.5) |
| To the exact answer | 2.24 | 2.15 |

Timed roughly, on a busy machine: exact-only queries take 17% to 45% more CPU, and one that uses a windowed CTE twice took 9 times as much.

**Not measured.** The p99 of 200 analysts, anything at 400 million events or more, and the loss of the sample order that queries shared.

**Estimates.** A reader gets none through a view that hides rows. A quotient whose divisor may change sign has no interval.

**Formats.** The catalog's is 14. Format 13 is read in place, and the earlier release cannot read 14. The node protocol is 10,
so an upgrade stops all nodes and starts them again. Resume tokens and console sessions from before it are refused.
