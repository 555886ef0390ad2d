# Python cut the times of a dict

**How it showed.** `client.load` of a dict stored a time among dates as a date, counted a number among times from 1970, and cut nanoseconds.

**Found by.** A tester of the clients.

**Cause.** Arrow takes a list for what its first item is. Only a pandas frame was checked for that.

**Fix.** A dict's columns are checked too.

**Test.** `test_python_cuts_no_time_of_a_dict` in tests/defects/test_lake.py.

**Cost.** Its lists of times are gone through once more.

**Who tried to break it.** A tester who did not write it tried 33 kinds of column, from lists, iterators, NumPy, pandas, Polars and Arrow. None that was right before is refused. `NaT` in a list of dates, which Arrow takes for the year 1, now is.
