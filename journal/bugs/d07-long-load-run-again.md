# D07 = L12: a long load that was run again counted twice

**How it showed.** The command was killed while it waited for the answer to its last step. Run again, as the manual says, it loaded everything again.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The staging table was its only state, and publishing takes that away. Each run drew a new load id.

**Fix.** Before it publishes, the command notes its id in an empty staging table, and drops that once it has printed the outcome. A run that finds the note takes that id. If the table has that load, it says so, and loads only files that have come since. A run after one that ended is a new load, as before.

**Test.** `test_D07_*` and `test_L12_*` in `tests/defects`.

**Cost.** One more request for every load without an id, and two more catalog entries for one in parts. A command that is killed at that moment and never run again leaves the empty table.

**Who tried to break it.** A second engineer, who did not write it, followed an interrupted replacement with one of other rows, and [it was taken for a repeat](another-replacement-taken-for-a-repeat.md).
