# L29: a text parameter that looked like a date was cut

**How it showed.** '2026-04-01 +02', sent as a parameter for a VARCHAR, was stored as '2026-04-01'.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** JDBC writes dates so, with no type, and the server cut the offset from any such parameter.

**Fix.** Parameters are passed as they are. A cast to a date or a timestamp, written or implied, reads that spelling, and any
offset is ignored beside a DATE. A time of day with an offset is still refused beside a timestamp, for the reason in
[Q04](q04-declared-types-forgotten.md).

**Test.** `test_L29` in `tests/defects/test_lake.py`, and `test_a_date_may_be_written_as_jdbc_does` in `test_types.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, sent seven texts with offsets as parameters of INSERT, UPDATE, IN, LIKE, COALESCE
and casts. None was cut. As a constant, [an offset was dropped](an-offset-was-dropped-beside-a-timestamp.md) in COALESCE and the like.
