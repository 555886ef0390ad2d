# Other ways to name a long expression took all memory

**How it showed.** With a list of 20,000 values under an alias, `DISTINCT ON (a, a, ...)`, `GROUP BY (1), (1), ...`, `GROUP BY +1, +1, ...` and an outer `WHERE COALESCE(a, a, ...) = 1` each aborted a coordinator
at a hard limit of 4 GiB. As one key of a CUBE it took 1.3 GiB. Any reader could send these.

**Found by.** A tester of [the first fix](copies-of-what-is-named.md).

**Cause.** That fix knew only some spellings. The bound on a plan whose columns are written out counted no values, and held for each expression by itself.

**Fix.** Those spellings are counted. A whole plan may have a million operators and values once its columns and grouping sets are written out.

**Test.** `test_no_other_way_to_name_*` in `tests/defects/test_sharing.py`.

**Cost.** A new limit, in docs/sql.md.

**Who tried to break it.** A tester who did not write it found that [a filter over a long union, and nested BETWEENs, still abort a coordinator](copies-that-the-optimizer-makes.md). TPC-H at scale 0.2 and TPC-DS at 0.1 all equalled DuckDB.
Of seven large queries that ran before, one is now over the limit: a CTE with a list of 100,000 values, used twelve times.
