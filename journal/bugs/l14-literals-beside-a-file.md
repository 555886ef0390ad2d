# L14: a query of a file had its literals changed

**How it showed.** The literal for two apostrophes became one.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The statement was printed from its syntax tree.

**Fix.** Each table's name is spliced into the text, and the rest stays as it was written.

**Test.** `test_L14_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, put emoji, carriage returns, comments, escaped and
dollar-quoted strings and quoted aliases beside a file's name. The rest of the query stayed as it was.
