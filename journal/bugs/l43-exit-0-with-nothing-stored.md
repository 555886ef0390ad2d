# L43: a write exited 0 with nothing stored

**How it showed.** `ballpark query "INSERT ..." | true` cancelled the INSERT, and exited 0.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A broken pipe was taken for a reader that has all it wants, whatever the statement.

**Fix.** Only a query is given up for that. A change runs to its end, and the exit status is its own, in every format.

**Test.** `test_L43_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, closed the pipe under each format, a script, and `load`. Only
`load` went wrong (bug-a-load-with-no-reader.md).
