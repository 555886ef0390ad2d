# A correction could not truncate a distant date

**How it showed.** An `UPDATE`, a `DELETE` or a load's `--where` failed if it took `date_trunc` or `last_day` of 9999-12-31. A `SELECT` did not.

**Found by.** A tester who compared corrections with queries.

**Cause.** Their formulas still called DataFusion's `date_trunc`, which [goes by nanoseconds](q21-nanoseconds.md).

**Fix.** They get the same kernels as a query's (`bind` in `plan/sql/write/formulas.rs`).

**Test.** `test_a_correction_truncates_*` in `tests/defects/test_functions.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it compared 44 updates with DuckDB, with eight units of `date_trunc`, parts and `last_day`, over the years 1 and 9999 too. All agreed.
