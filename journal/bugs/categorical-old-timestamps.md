# Categorical times in INT96 could not be loaded

**How it showed.** The decoder panicked, and the load said that the file ended early.

**Found by.** A tester of the clients.

**Cause.** The file's own schema asks for a dictionary, into which the library cannot decode INT96.

**Fix.** They are read as plain times.

**Test.** `test_old_timestamps_that_were_categorical_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it loaded five such files, with a zone, other units and NULLs, and in a list and a struct. All had the right times.
