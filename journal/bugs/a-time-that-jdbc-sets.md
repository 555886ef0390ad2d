# A time that JDBC sets equals none that was loaded

**How it showed.** On a column that a file had as `TIME`, `tm = ?` counted no row after `setTime`, and one after `setObject` with a `LocalTime`.

**Found by.** A tester who was attacking the fixes of parameters.

**Cause.** A load stores a time of day as a text. `setTime` sends `12:30:00+00` with no type, so two texts are compared, as PostgreSQL would for such a column.

**It is open.** Neither the column nor the parameter says that it is a time, so to cut or refuse that parameter would do the same to a text that is meant as it is. A fix needs a stored type for times, which is a change of format, and was not tried.

**Test.** `test_a_time_as_jdbc_sets_it_*` in `tests/defects/test_remnants.py` is expected to fail.
