# L07: an embedded pattern counted files twice

**How it showed.** `FROM 'events/**/*'` gave 321 for 111.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Folders matched too, and each match was a source of its own.

**Fix.** The pattern is the load's one source (L02). A folder that is there means itself, even with a bracket in its name.

**Test.** `test_L07_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, queried a pattern that also matches a link to a folder, and
one with a wildcard for its folder. Each file counted once.
