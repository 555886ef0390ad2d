# A field of JSON that was always `{}` vanished in silence

**How it showed.** It made no column, and the load said nothing.

**Found by.** A tester of the clients.

**Cause.** An object becomes a column for each of its fields, and this has none.

**Fix.** The load says so, if the field is in the rows that it looks at, and names the flag that keeps it. It is given no column unasked, since the objects of later loads would then go into that whole, and not into columns.

**Test.** `test_a_load_says_that_an_empty_object_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried `{}` inside an object, in a list, as a whole row, and beside NULL and a number. Each was noted, kept or refused.
