# L21: an error was stored as an item of a list

**How it showed.** A list with an infinite date was stored with the text of Arrow's error in it.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Arrow's JSON encoder writes its errors into the text.

**Fix.** Dates and times inside a list, a map or a whole struct are tried first, and the file is refused with the row.

**Test.** `test_L21_` in tests/defects/test_lake.py.

**Cost.** They are formatted twice.

**Who tried to break it.** A second engineer, who did not write it, put an infinite date in a map, and zoned times, durations and
NULLs in lists. Each was right or refused.
