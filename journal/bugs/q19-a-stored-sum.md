# Q19: a sum of integers became a decimal when it was stored

**How it showed.** After `CREATE TABLE totals AS SELECT SUM(id) AS total ..`, `total // 11` kept its fraction, its median lost one, and what stood beside it was rounded.

**Found by.** The engineer who tried to break [an earlier fix](q19-more-numbers.md).

**Cause.** One stored type stands for both HUGEINT and DECIMAL(38, 0).

**Fix.** A column that SQL makes as a HUGEINT has the mark `ballpark.hugeint` in its metadata, which the catalog and backups keep. Only `dialect/numbers.rs` reads it, and DataFusion never sees it.

**Test.** `test_a_stored_sum_of_integers_is_still_whole` and `test_a_stored_hugeint_stays_one_*` in `tests/defects/test_types.py`.

**Cost.** No format changes. Nothing tells what the columns of earlier releases were made from, so they stay the DECIMAL(38, 0) that `DESCRIBE` calls them. A `CREATE TABLE AS` with such a column has its names resolved twice.

**Who tried to break it.** A tester who did not write it copied, inserted into, updated and altered tables of stored sums, and divided, joined, united and grouped them. Every
answer was DuckDB's.
