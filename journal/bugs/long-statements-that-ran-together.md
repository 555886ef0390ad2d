# Long statements that ran together failed each other

**Found by.** A model engineer, in trying to reproduce W38 and W76.

**How it showed.** Six queries with a list of 100,000 values under `STDDEV` and `CUBE` took a coordinator with `--memory=512` to 740 MiB, and all failed with `out_of_memory`. One alone took 354.

**Cause.** Long statements took turns only to be planned. Their plans are copied as they run, and made again when they lose their estimates.

**Fix.** A statement keeps its room until its query ends, or for 20 s if a third of the memory is then free (`kept_while` in `query/planner.rs`).

**Test.** `test_long_lists_that_come_together_are_run_in_turn_too` in `tests/defects/test_memory.py`.

**Cost.** On a small coordinator, a statement of over 2,000 values may wait for another to end.

**What did not show.** Twelve prompt readers of 8 MB of estimates took the coordinator to 265 MiB, and forty of 12 MB to 349. The 652 MiB that had been seen may have
included the program's own mapped code, which these figures leave out.
