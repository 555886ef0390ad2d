# L42: a query that was taken for one of pg_catalog had other answers

**How it showed.** Through psql, `array_to_string` of anything was empty, and 7 / 2 was 3 beside `current_schema`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** One name sends a whole query to the stand-in for pg_catalog, which has constants for functions, and DataFusion's
arithmetic.

**Fix.** A query that names no catalog may compute nothing there. In the others `/` gives a double, and a function that formats is
a constant only for what is absent.

**Test.** `test_L42_` in tests/defects/test_lake.py.

**Cost.** `SELECT 1 + 1, version()` is refused.

**Who tried to break it.** A second engineer, who did not write it, asked 39 other queries. Literals and arithmetic still
differed, and sound ones were newly refused (bug-values-beside-the-catalog.md).
