# A span, a time of day or a UUID could not be a parameter

**How it showed.** psycopg's `timedelta`, `time` and `UUID` failed over PostgreSQL, with obscure messages.

**Found by.** A tester of the clients.

**Cause.** Their binary forms were not read, and their texts were given no type.

**Fix.** Both are read (`postgres/values.rs`). A UUID is refused, with the advice to pass a text, since nothing says how a column spells its UUIDs.

**Test.** `test_a_span_and_a_time_of_day_*` in `tests/defects/test_drivers.py`.

**Cost.** A UUID that came in the text format, and was spelt like its column's, is refused too. So is a time in that format beside a text that is no time, and a span in it that is stored in a text column.

**What is left.** A parameter is bound in parentheses, and a number with its cast, so it was refused where only a constant is read. A format or a zone may now be one: `test_a_format_and_a_zone_*`.
The offset of a frame, the number of an `INTERVAL` and an empty list [were mended later](parameters-were-described-as-texts.md).

**Who tried to break it.** A tester who did not write it found that the first fix, which gave a UUID its hyphens and small letters, matched nothing in a column of capitals or bare digits, so that a `DELETE` with `<> ALL` took every row. That part was undone.
JDBC's `LocalTime.MAX`, which is sent as 24:00:00, had come to be refused too: `test_the_end_of_a_day_*`.
Another passed nine formats and five zones. Each was answered rightly or refused, as a NULL is. UUIDs were refused, and `LocalTime.MAX` was taken.
