# L06: a Flight parameter lost its zone

**How it showed.** 12:00 in Oslo was compared as 12:00 UTC.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The value was written in its own zone, and cast to TIMESTAMP, which ignores an offset.

**Fix.** It is written in UTC. A dictionary is read as its value. Bytes and lists, which became their text, are refused.

**Test.** `test_L06_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, bound 31 kinds of value. Zones held. Nanoseconds and a period
did not (bug-narrow-columns-changed-values.md).
