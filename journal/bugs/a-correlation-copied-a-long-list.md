# A correlation of a long list aborted a coordinator

**How it showed.** `SELECT CORR((x IN (..))::INT, f)` with 150,000 values aborted a coordinator with `--memory=512` at a hard limit of 4 GiB. `COVAR_POP`, `REGR_R2` and such a list in their `FILTER` took 1.4 to 1.8 GiB.

**Found by.** A tester of [the count of a plan's copies](copies-that-the-optimizer-makes.md).

**Cause.** To be estimated, such an aggregate becomes several sums, each with copies of its arguments and its filter. `sql/bulk.rs` counted them once.

**Fix.** They count 24 times.

**Test.** Three more cases of `test_what_must_be_copied_*` in `tests/defects/test_memory.py`.

**Cost.** Over some 8,500 values in one such call are refused as `too_large` on the smallest coordinator, and over 40,000 on any. Put the list in the WHERE.

**Who tried to break it.** A tester who did not write it put lists in `CORR`, `COVAR_POP` and `REGR_R2` on a coordinator of 1 GiB. With 150,000 values each was refused. With
3,000 and 8,000 each agreed with DuckDB, as did 199 correlations in one query.

A second engineer, who did not write it, put lists of 8,000 to 150,000 values in 14 forms of aggregate, on a coordinator of 512 MiB. Each agreed with DuckDB or was
refused, and none aborted it. The highest peak was 627 MiB, its own code included, for a `STDDEV` under `CUBE`.
