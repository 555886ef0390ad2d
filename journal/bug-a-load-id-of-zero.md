# Python took a load id of 0 for none

**How it showed.** A loop that loaded each chunk with its number as `load_id` was run twice, and chunk 0 was loaded twice.

**Found by.** A tester of the clients.

**Cause.** The client gave a random id in place of any that was false.

**Fix.** Only `None` gets a random one. An empty id is an error.

**Test.** `test_a_load_id_of_zero_is_an_id_like_any_other` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** Nobody yet.
