# Some patterns and options were taken for others

**How it showed.** `to_char(t, 'SSSS')` gave the seconds twice, and `am` was in capitals. `COPY .. HEADER 0` wrote a header. A grouped `BIT_XOR(DISTINCT v)` beside a filter failed with a bug's message.

**Found by.** Testers of the clients and of the core.

**Cause.** A longer pattern was read as two shorter ones. Numbers among the options of `COPY` were passed over. DataFusion's `BIT_XOR` mixes the states of its two kinds.

**Fix.** `am` is in lower case. The others are refused, each with what to write.

**Test.** `test_what_is_not_known_is_not_taken_for_something_like_it` in `tests/defects/test_edges.py`.

**Cost.** `BIT_XOR(DISTINCT v)` is refused where it worked too.

**Who tried to break it.** A tester who did not write it tried 14 patterns of `to_char`, before and after. Only `am`, `SSSS` and `IDDD` had changed, as is said here. `COPY` and `BIT_XOR` were not tried.
