# L15: Python changed a carriage return in SQL

**How it showed.** With no cluster, it became a line feed.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The SQL passed through a pipe that was read as text.

**Fix.** The pipe carries bytes.

**Test.** `test_L15_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, sent carriage returns around a file's name from Python, and
the answer was right.
