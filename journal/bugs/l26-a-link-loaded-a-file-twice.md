# L26: a link made a file count twice

**How it showed.** With `latest -> 2026-04-01` in a folder, that day was loaded twice.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Files were told apart by their paths.

**Fix.** Of the paths under a folder that lead to one file, the one with no link is kept, and a note says so.

**Test.** `test_L26_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, named a folder and its link as two sources, which doubled it
(bug-links-across-sources.md).
