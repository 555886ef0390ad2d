# H06, H27: what was written once and copied for each use took all memory

**How it showed.** A long expression that GROUP BY, HAVING or ORDER BY named 2,000 times, by place or alias, aborted a coordinator at a hard limit of 4 GiB. A named window of 2,400 keys
with 700 uses took 2.5 GiB. `CAST(NULL AS BIGINT[400000000])` aborted one by way of `pg_catalog`. Any reader could send these.

**Found by.** The engineer who tried to break [an earlier fix](planning-without-end.md).

**Cause.** DataFusion copies at each use, in steps that nothing interrupts, and each list was only bounded by itself. Queries of `pg_catalog` have DataFusion's own types.

**Fix.** `copied_bytes` adds the copies up before planning. A query of `pg_catalog` may name no array of a fixed size.

**Test.** `test_what_is_written_once_*` in `tests/defects/test_sharing.py`.

**Cost.** A new limit, in docs/sql.md.

**Who tried to break it.** A third engineer, who did not write it, sent 16 other statements that name a long expression many times to a coordinator under a hard limit, and four by way of `pg_catalog`. [Four broke it](more-copies-of-what-is-named.md), and are fixed.
