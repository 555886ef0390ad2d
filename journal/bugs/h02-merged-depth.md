# H02, H03: CTEs and views merged into an expression that was too deep

**How it showed.** Forty CTEs of 60 operators aborted the coordinator. Two stored views did so at every listing of the tables,
even after a restart (H03).

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The operators of a merged expression were counted, but not its depth, and stacks had 2 MiB.

**Fix.** `sql/bulk.rs` bounds the depth too, of every expression of every step, and the conditions that may be joined into one.
Views are checked with the query that they are expanded into. Stacks have 32 MiB.

**Test.** `test_H02` and `test_H03` in `tests/defects/test_liveness.py`.

**Cost.** An expression may be 500 deep once its CTEs and views are written out.

**Who tried to break it.** A second engineer, who did not write it, stacked CTEs and stored views up to the limit on an optimised build: sums, casts, tuples,
windows and groupings. Each was answered or refused, and no node died.
