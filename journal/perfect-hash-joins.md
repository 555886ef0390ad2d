# Perfect hash joins

## The problem

With 400 million events sharded by their own key, the headline took 30.5 core-seconds to be exact, and DuckDB 37.7. That met the
target by too little, and runs to exact are most of what 200 analysts cost. In the profile two thirds was the joins:

| | Share |
|---|---|
| Taking partners' columns, at the owner, from the reply and from the tariffs | 26% |
| Finding keys in an index | 11% |
| Packing, opening and joining up parcels | 15% |

A probe waited for memory once for its key, and once for each column.

## Options

| Option | Outcome |
|---|---|
| Fold rows by key before probing | Not built. A segment's 390,000 events belong to 1.3 million quotes, so few would merge. |
| Join the tariffs to the quotes before those are indexed | Not built. It saves one probe, but makes an index for each pair of tables, and outliers could no longer be traced through it. |
| Packed records in the index, and parcels on the wire as before | By the profile it saves a quarter. It is what a range with a column of text does. |
| **Packed records in the index and on the wire** | `f3a5cec`. The task asks in a format that holds every range's values, puts the records in the order of its rows, and unpacks each column in one pass. |

The same table serves a hash lookup and a broadcast. A quote's cost and tariff take 6 bytes, where they took 28.

RESULTS

## Which shapes stay

Each was asked to justify itself, by [the same query forced into each](../docs/joins.md#the-shapes-of-an-unaligned-join).

- **The shuffle stays**, for sides with many rows for a key. `price_against_market` is usable in 3.0 core-seconds with it, and 4.8 by a partitioned
  lookup, whose folded side must be read whole by every query. For a unique key it loses, and the planner takes it there only if the side is too large to index.
- **Seeking keys in a copy is no longer a choice.** It loses to a partitioned lookup at every size. The code stays for one case: an index lookup whose key turns out to repeat.
- **The index lookup stays**, though a perfect hash table is more general. It can be filled by tasks that are stopped half way, and inherited across a load, which
  [large dimensions needed](a-lookup-too-large-to-cache.md). Giving the perfect table those two would retire it, and is not done.
