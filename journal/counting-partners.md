# A partner's fraction in a focused query

## The problem

A focused round reads a slice for a few values, and joins their partners. Those counted only when the slice was
done for every value, so a query could stop with a fifth of the quotes joined and report a thirtieth. The promise is
the true fraction.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Move the partner in proportion to the driver | A guess. It is wrong wherever busy groups have more rows for each key. |
| Count the partner rows that were decoded | A partner of two groups, or of a dealt key, is decoded again. The sum could pass 1, and would have to be clamped. |
| Have the coordinator remember each pair's first visit | Later visits still go uncounted. |
| **Count a partner with the first visit that is for any row at its position** | Chosen (`0bd7168`). |

A task knows which values are due in a pair and which are done, so it stays a pure function. It marks their
positions in a bitmap of the slice's range, and tests the partner's positions against that. It costs one more pass
over those positions, and only where there is an aligned partner. `tests/cluster/focus.rs` gives every partner
three rows, and holds the two fractions to within 0.001 of each other at every update.

The last visit decodes all rows and drops those that are done. EXPLAIN ANALYZE counted them as passing again, and no
longer does. A partner's "passed" is still of the rows that were decoded, repeats included.
