# P04: a long query could not be resumed, and an export did not outlive a pause

**How it showed.** A query that was older than `--history-seconds` lost its coordinator, and its token was refused with `snapshot_gone`. An export of a dropped
table broke off after its coordinator had been paused for 6 s.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** Checkpoints took no account of readers. The sweep did, but only of those on coordinators that answered at that moment.

**Fix.** Both go by the oldest snapshot that any coordinator has lately been reading (`cluster/upkeep/readers`). A reader is remembered for the length of the
history after it was last seen: for 5 s at least, or 30 s if its coordinator is silent. A query whose files are really gone still fails once its snapshot is older than the history.

**Test.** `test_a_query_older_than_the_history_*` in tests/defects/test_promises.py, and `test_an_export_of_a_dropped_table_*` in test_runaways.py.

**Cost.** A reader holds the log back, by 10,000 entries at most, and replaced files stay for up to one more history after it ends. A coordinator that is
paused for longer than the history, 15 minutes by default, was taken for lost. That is [mended since](the-files-of-a-silent-coordinator.md).

**Who tried to break it.** A tester who did not write it dropped a table while queries and changes went on. Its space came back [a whole history
late](space-kept-for-later-readers.md). Resuming was not attacked.
