# A FLOAT column refused a longitude

**How it showed.** `INSERT`, `UPDATE` and a load of -122.419416 into a `FLOAT` failed. All worked in `a220714`.

**Found by.** A model tester of SQL.

**Cause.** [The fix of W08](what-a-file-kept-out-of-sight.md) took any number of up to six places for an amount, which had to read back as it was written.

**Fix.** That guess is gone. A `FLOAT` rounds any fraction, and refuses a number whose whole part would change, or that would overflow or vanish. Statements, CSV and JSON all ask `outgrows_float`.
The new test also showed that `INSERT` of the text `'1e39'` stored an infinity, as `'1e999'` did in a `DOUBLE`. Both are refused.

**Test.** `test_every_way_into_a_float_*` in `tests/defects/test_logical_types.py`. The two `test_N16_*` there no longer want 1234567.89 and 16777216.25 refused.

**Cost.** 1234567.89 is stored as 1234567.9, as in PostgreSQL and DuckDB. Fewer values are printed to be judged.

**What stays apart.** A Parquet file's `DOUBLE` is judged by its type, and needs `--type x=FLOAT`. A load rounds no long fraction into a `DOUBLE`, since that type may have been guessed and not declared.
