# A span, a time of day or a UUID could not be a parameter

**How it showed.** psycopg's `timedelta`, `time` and `UUID` failed over PostgreSQL, with obscure messages.

**Found by.** A tester of the clients.

**Cause.** Their binary forms were not read, and their texts were given no type.

**Fix.** Both are read (`postgres/values.rs`). A UUID becomes the text with hyphens that a load makes of one.

**Test.** `test_a_span_a_time_of_day_and_a_uuid_may_be_parameters` in `tests/defects/test_drivers.py`.

**Cost.** None.

**What is left.** A parameter is bound in parentheses, and a number with its cast, so it was refused where only a constant is read. A format or a zone may now be one: `test_a_format_and_a_zone_*`.
The offset of a frame and the number of an `INTERVAL` may not, and [an empty list](bug-a-list-was-taken-for-one-text.md) may only filter a query. No fix was tried for those. `test_a_parameter_may_stand_*` in `tests/defects/test_remnants.py` is expected to fail.

**Who tried to break it.** Nobody yet.
