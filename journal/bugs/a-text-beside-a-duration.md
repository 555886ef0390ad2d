# A text beside a duration was NULL

**How it showed.** `WHERE ended - began > '00:30:00'` counted 0, as did a `timedelta` parameter. A DELETE with IS NOT TRUE removed every row.

**Found by.** A tester of the clients.

**Cause.** The kernel that compares lengths used a cast that gives NULL for what it cannot read.

**Fix.** Whatever is compared with an interval is first cast to one as if the query had, which fails on nonsense. That cast reads a clock, since drivers write
one.

**Test.** `test_a_text_beside_a_duration_is_an_interval_or_an_error` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** A second tester compared durations with about 30 spellings, in filters, lists, joins and parameters. Each gave DuckDB's answer or was
refused, as `'00:30'` and `INTERVAL '01:30:00'` are.
