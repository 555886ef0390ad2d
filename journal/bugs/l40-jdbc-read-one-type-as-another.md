# L40: JDBC read one type as another

**How it showed.** After `SET ballpark.until`, a statement that had run five times gave 4.65e18 for a count of 1,000.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** JDBC describes one portal, and reads the binary rows of all later ones by that. The check for a changed type knew only
of the same portal.

**Fix.** A statement and its portals share what the client was last told, or else what it was first sent. Rows of other types or
names are refused, with the fields by which drivers know to prepare again.

**Test.** `test_L40_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, changed a view's types and scales under a statement, which was
caught, and swapped names with parentheses, which was not (bug-names-with-parentheses.md).
