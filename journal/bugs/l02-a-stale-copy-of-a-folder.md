# L02: an embedded query of a folder was stale

**How it showed.** After rows were added under a partitioned folder or to a Delta table, the old sum came back, marked exact.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The copy was named after what the pattern matched, which were folders, and not after the files that the load found
under them.

**Fix.** The files are listed once, as any load lists them. That one listing names the copy and is loaded.

**Test.** `test_L02_` in tests/defects/test_lake.py.

**Cost.** Names that start with `_` or `.` are left out of a pattern, as in a load. Every copy is loaded once more.

**Who tried to break it.** A second engineer, who did not write it, queried files by patterns with dots, links, hidden names and
quotes. Nothing was stale or doubled. What a pattern leaves out is now said at every query.
