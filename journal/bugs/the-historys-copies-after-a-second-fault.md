# The history's copies did not outlast a second fault (PE09, PE10, PE14)

Found by a model tester of rights and retention.

| How it showed | Cause | Fix |
|---|---|---|
| PE09: after a crash, or new disks for its keepers, a coordinator's rows had no copies | Only the open file was copied, and only after a write | Each second, every file is compared with what each keeper's disk is known to have |
| PE10: after a lost disk, an exact answer lacked a slow worker's copy, with no notice | A worker that did not answer counted as having none | Copies are taken back in the background (`history/recovery.rs`). There is a notice until every worker has answered, unless a note on the disk shows that nothing can be missing. |
| PE14: a worker that had been down brought rows back into a dropped table | Receipts went with the table | Those of `query_history` outlast its drop or renaming |

A lead said that two coordinators which load copies of different lengths under one id lose the longer one's tail. By the code they do not: the second gets `load_id_reused`, keeps its file, and adds the tail the next time.
But a shorter copy could have replaced a longer file that was handed over or stashed, so the longer one stays.

**Test.** tests/defects/test_history_copies.py.

**Cost.** An idle coordinator lists one folder each second. Dropping the table does not free its receipts, some 25 bytes a load. After a coordinator has lost its disk or been retired, a worker that is down keeps the notice up until it is back or retired.
