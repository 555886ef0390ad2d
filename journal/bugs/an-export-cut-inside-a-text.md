# An export that was cut inside a stored text passed for whole

**How it showed.** Behind HTTP/1.0, an export that broke off four bytes into the text `PAR1PAR1PAR1` replaced the last good file.

**Found by.** A tester of [the check of its last bytes](an-export-that-only-seemed-to-end.md).

**Cause.** A stored value can look like any ending, and can even be a whole Parquet file.

**Fix.** The last key of the footer has a checksum of all the rest of the file (`server/seal`), and `ballpark export` keeps no file without it.

**Test.** `test_an_export_that_only_seems_to_end_replaces_no_file` in tests/defects/test_drivers.py.

**Cost.** Each side hashes the file, and holds 2 MiB of it. The command says that an export from a coordinator of an earlier release broke off.

**Who tried to break it.** A tester who did not write it exported 1,000 columns, 212 MB, no rows, and a column and texts that spell the seal's key. PyArrow and
DuckDB read each. Sixteen replies that were cut, and two with one bit changed, left the old file in place.
