# H04, H05: a wide CUBE took all memory

**How it showed.** A CUBE of 26 columns took gigabytes in the planner. One of 30 was refused for memory, and its threads grew on
(H05).

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The sets were listed before they were counted, in steps that never yield.

**Fix.** They are counted in the syntax tree, across all the items of a GROUP BY.

**Test.** `test_H04` and `test_H05` in `tests/defects/test_liveness.py`, and `test_the_deepest_statements_are_answered_or_refused`
in `test_types.py`.

**Cost.** A query may have 4,096 grouping sets.

**Who tried to break it.** A second engineer, who did not write it, tried products of CUBEs and ROLLUPs, CUBEs in sets, unions and CTEs, and long keys, on nodes under a hard limit. Each was refused or stayed within it.
