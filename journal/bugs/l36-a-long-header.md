# L36: a long header made the client panic

**How it showed.** A name of over 65,535 characters did it.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Its length was used as a width in `format!`.

**Fix.** Names are lined up to 60 characters.

**Test.** `test_L36_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, gave such names in JSON, in Parquet, in wide characters and to a table, and listed them. Nothing panicked.
