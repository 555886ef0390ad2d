# A file that ended its reader was dealt to every worker

**How it showed.** The chunk went to a second worker, and the client then sent the whole load again, so one file ended all four.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The loss of a worker is transient, whatever caused it.

**Fix.** A worker is asked whether it is running just before it gets a chunk. If two in turn are then lost over the same chunk, the load fails for good, and names the file. One loss cannot be told from a machine's failure.

**Test.** `test_a_file_that_ends_its_readers_` in tests/defects/test_lake.py.

**Cost.** One more round trip for each chunk. A load that loses two readers of one chunk by chance must be run again.

**Who tried to break it.** A second engineer, who did not write it, put one such file among 24, for five workers, in plain loads, with `--replace` and with an id. Four
times it ended just two, and the load named it and made no table. Three times it ended only one, and every row went in once. A file that is read in several ranges was not
tried.
