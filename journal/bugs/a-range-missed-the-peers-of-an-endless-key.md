# A RANGE that ends before its row missed the peers of an infinite key

**How it showed.** Rows whose key is infinite, NaN or 1e300 counted only their own batch and those before it. And a BIT_XOR of random numbers over a window
could be 0 for NULL.

**Found by.** The engineer who tried to break the second round of fixes to SQL.

**Cause.** The offset does not move such a key, so its frame ends with its last peer, [as a NULL's does](a-range-missed-rows-with-no-key.md). The BIT_XOR
and its count each drew their own numbers.

**Fix.** Those rows take the second call too. Frames are mended once the type of the key is known. The two calls share one draw.

**Test.** `test_a_range_that_ends_before_its_row_has_all_the_peers_of_an_endless_key`, `test_the_xor_of_a_frame_draws_its_random_numbers_once` in
`tests/defects/test_plans.py`.

**Cost.** None.

**Who tried to break it.** A second tester ran such frames in both directions over infinite, NaN and huge keys, on up to 1.2 million rows. The answers were
DuckDB's.
