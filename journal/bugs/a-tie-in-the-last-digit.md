# A CSV of doubles that Python wrote was refused

**How it showed.** 94936452793661.12 was said to have too many digits for a DOUBLE, since the fix of L18.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The double ends in .125, and Rust prints that tie as .13.

**Fix.** A number fits if it is as short as the shortest, and is the double rounded to even.

**Test.** `test_L18_a_double_as_python_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, loaded 400,000 doubles as Python prints them, half of them with few binary places. Each came back the same.
