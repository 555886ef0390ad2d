# An export that broke off behind nginx replaced the last good one

**How it showed.** Its coordinator died, and `ballpark export` exited 0 with half a file.

**Found by.** A tester of the clients.

**Cause.** nginx speaks HTTP/1.0 to the coordinator by default, where a broken connection looks like the end of the reply.

**Fix.** The file is kept, here or in an object store, only if it ends as Parquet does. A backup already verifies each segment, and a query or an import waits
for its last line.

**Test.** `test_an_export_that_only_seems_to_end_replaces_no_file` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** A second tester cut an export at six places behind a server of HTTP/1.0. Five were refused and kept the old file. One that was cut
exactly after a stored text `PAR1` passed for whole.

That is mended. A third cut exports after every `PAR1` in them. A stored `PAR1` or `abcdPAR1` no longer passes. A cut exactly four bytes into the text
`PAR1PAR1PAR1` still does, since the text's length looks like a footer's, and so does one after a text that spells a length and then `PAR1`.

Those [are mended too](an-export-cut-inside-a-text.md).
