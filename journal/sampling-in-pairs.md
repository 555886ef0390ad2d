# Partitions are the strata, and slices are drawn in pairs

## The problem

The starting design drew slices from one shuffled list for the whole table, and kept a mean and a centred sum
of squares for each group. Working it through for the reference data showed a hole. A hot key lives in one
partition, because its partners do. Dealt over that partition's 32 slices, out of 1,024, it is missed entirely
by (31/32)^30 = 39% of first rounds of 30 slices. A small group that is mostly that key is then badly low, and
looks precise. Dealing it over every partition means copying its partners everywhere, and keeping those copies
right across loads.

## Options

None of these was built beside the others. They were settled on paper, before any code.

| Option | Why not |
|---|---|
| One order over all slices | Misses hot keys, as above. |
| A sampling unit that spans all partitions | A unit's total must be summed across workers before it is squared, so a reply grows with units × groups. |
| Partitions as strata, with moments for each | The coordinator holds groups × partitions moments: 20,000 × 256 for the headline. |
| **Partitions as strata, slices in pairs** | Chosen. |

## The choice

Every round reads the same number of pairs from every partition. The variance is a multiple of `Σ (a − b)²`
over pairs, which is the survey statistician's "two units a stratum". It has consequences beyond hot keys:

- Moments are plain sums, one set for each group. Merging is addition, in any order, on any node.
- No mean is subtracted from a sum of squares, so it is stable in floating point without any care.
- A query's state is a seed and a count of pairs. That is the whole resume token.
- Every round needs every partition, so an unreachable one holds up the round with no further rule.

It costs half the degrees of freedom (at 32 pairs, t = 2.04 against 2.00), and every round touches every
partition, which sets a floor under a query's cost that grows with the number of partitions.

## Evidence

The width is multiplied by `1 + 6/√n` for `n` contributing keys. Three things would make a plain count of rows
lie about `n`, and each has its own counter in `Moments`:

- A key's rows lie in many segments. Keys are counted by a 64-bit map of their positions in each slice.
- A measure is zero for most keys (`SUM(x) FILTER (…)`). The slices in which it is not zero are counted.
- A mean is the same for most keys (`AVG(CASE WHEN on_time THEN 1 ELSE 0 END)` at 99.9%). The pairs whose two
  means differ are counted.

Near the end of a query it is the *unread* keys that are few, so `n` is the lesser of those seen and those
expected to be left.
