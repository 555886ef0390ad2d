# A span, a time of day or a UUID could not be a parameter

**How it showed.** psycopg's `timedelta`, `time` and `UUID` failed over PostgreSQL, with obscure messages.

**Found by.** A tester of the clients.

**Cause.** Their binary forms were not read, and their texts were given no type.

**Fix.** Both are read (`postgres/values.rs`). A UUID becomes the text with hyphens that a load makes of one.

**Test.** `test_a_span_a_time_of_day_and_a_uuid_may_be_parameters` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** Nobody yet.
