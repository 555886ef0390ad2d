# L17: INT96 timestamps lost their nanoseconds

**How it showed.** They were cut off with no word, where any other timestamp is refused.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** They are read in microseconds, since the year 9999 wraps round in nanoseconds.

**Fix.** Such a column is first read as it is stored, unless `--type` permits rounding.

**Test.** `test_L17_` in tests/defects/test_lake.py.

**Cost.** An INT96 column is read twice.

**Who tried to break it.** A second engineer, who did not write it, put them in a struct, a list and a map, before 1970, and under `--rename`. Each was refused. Any `--type` for the column drops them, even `VARCHAR`, as the manual allows.
