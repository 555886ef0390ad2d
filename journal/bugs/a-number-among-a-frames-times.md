# Python stored a number among times as a time in 1970

**How it showed.** In a pandas column of objects, as `read_excel` gives, 46023 among times became 1970-01-01T00:00:00.046023. Nanoseconds were dropped there too.

**Found by.** A tester of the clients.

**Cause.** Arrow takes such a column for what its first value is, and makes the rest fit. Only times among dates were looked for.

**Fix.** Numbers and nanoseconds in such a column are refused too, with its name.

**Test.** `test_a_frames_column_of_times_holds_nothing_else` in `tests/defects/test_edges.py`.

**Cost.** One pass over such a column.

**Who tried to break it.** A tester who did not write it loaded 16 mixed columns of objects. Each number among times was refused, and times among missing values were stored.
