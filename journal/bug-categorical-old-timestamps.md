# Categorical times in INT96 could not be loaded

**How it showed.** The decoder panicked, and the load said that the file ended early.

**Found by.** A tester of the clients.

**Cause.** The file's own schema asks for a dictionary, into which the library cannot decode INT96.

**Fix.** They are read as plain times.

**Test.** `test_old_timestamps_that_were_categorical_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** Nobody yet.
