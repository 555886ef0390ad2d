# Replies say what they rest on

**The problem.** Totals add up only if every worker has the same lookups and cuts a partition into the same slices. Both go through caches, and
[four](bugs/j01-a-projection-taken-for-its-table.md) [keys](bugs/j02-pieces-from-before-a-growth.md) [named](bugs/j08-heavy-keys-after-a-growth.md)
[less](bugs/j04-parcels-made-again.md) than their values depended on. Each gave a wrong answer that was marked exact.

| What is remembered | Its key |
|---|---|
| A lookup's index, a range of one, a partition's pieces for it | Its steps, keys, source and returned columns; the number of partitions and of ranges; the lookups under it; and for each input its edition, or its segments where those matter (`describe_lookup`). |
| A directory that is inherited | Its table, the loads in it, and its columns. |
| A partition's design | Its segments and positions, its units, and the heavy keys of each lookup that it probes. |
| A layout | Nothing outlives the plan that it was made for. |
| A parcel | Its run, consignment, partition and range, and how its rows were dealt. |
| A token's grain and route | The plan's tables, driver and focus. |

**The guard.** Four checks stand behind those keys.

- Each reply has a *basis*: a digest of every lookup, and of each partition's segments and design. Totals refuse one that differs from any before it, at every level of the merge tree.
- Parcels that are made again must have been dealt as the first were.
- A worker refuses a layout of other tables than its plan's.
- The rounds must have read exactly as many rows as the driver has.

If one fails, the coordinator logs `workers disagree`, and answers on the exact-only path, which has none of these caches. The tests of a cluster fail
if that line is ever logged. The guard cannot see a mistake that all workers make alike.

**The cost** is about a dozen bytes for each partition in each reply.
