# L38: the header of a joined file became a row

**How it showed.** It began with a byte order mark, so it differed from the first.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only the mark at the start of a file was looked for.

**Fix.** A row that begins with one is refused.

**Test.** `test_L38_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, joined files with quoted headers, and with a mark on only the
first. Each was refused.
