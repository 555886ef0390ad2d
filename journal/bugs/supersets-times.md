# Superset's times were refused, and the catalog had no views

**How it showed.** `TO_TIMESTAMP('..', 'YYYY-MM-DD HH24:MI:SS.US')` and `TO_DATE('..', 'YYYY-MM-DD')` failed, which Superset writes for a time range. So did its periods of 5 to 30 minutes, and `timestamp 'epoch'`.
`information_schema.views` was empty, and a `COUNT(*)` of a catalog that Ballpark lacks had no row.

**Found by.** A tester of the clients, with SQL from Superset's source. Superset itself was not run.

**Cause.** PostgreSQL's patterns were translated only for `to_char`, and an interval could be multiplied only by an integer. Any query of an absent catalog was taken to be empty.

**Fix.** A constant in one of those patterns is a cast, and an interval may be multiplied by a `FLOOR`. The views are listed, without their SQL, and a SELECT that only counts has its zeros.

**Test.** `test_times_are_read_as_superset_writes_them` and `test_the_catalog_lists_views_*` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it compared intervals times a `FLOOR`, and `'epoch'`, with DuckDB, and they agreed. Superset's two patterns were read rightly, and other patterns or mismatched texts were refused.
