# Python took a load id of 0 for none

**How it showed.** A loop that loaded each chunk with its number as `load_id` was run twice, and chunk 0 was loaded twice.

**Found by.** A tester of the clients.

**Cause.** The client gave a random id in place of any that was false.

**Fix.** Only `None` gets a random one. An empty id is an error.

**Test.** `test_a_load_id_of_zero_is_an_id_like_any_other` in `tests/defects/test_drivers.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, loaded twice with each of `0`, `'0'`, NumPy's zero, `0.0`, `False`, a UUID of zeros and a space. Each was stored once, and `None` twice.
