# A setting outlived a ROLLBACK TO

**How it showed.** After `SAVEPOINT a; SET ballpark.until = '10%'; ROLLBACK TO a`, answers were still estimates.

**Found by.** The engineer who mended [ROLLBACK](a-setting-outlived-its-rollback.md).

**Cause.** Savepoints were not kept, since no table may change after one.

**Fix.** Each keeps the settings. They nest, and are released, as in PostgreSQL.

**Test.** `test_a_rollback_to_a_savepoint_takes_a_setting_back` in tests/defects/test_drivers.py.

**Cost.** A savepoint that was never set, or is not among the last 1,000, restores nothing, and says so in a notice. A setting's value may have at most 100 bytes.

**Who tried to break it.** A tester who did not write it tried quoted and repeated names, a failed statement, `AND CHAIN`, psycopg's nesting and 1,200 savepoints.
One differed from PostgreSQL: `"A"` and `a` are taken for one name.
