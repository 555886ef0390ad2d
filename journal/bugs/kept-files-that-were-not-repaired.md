# Files of earlier versions were not repaired, spread or waited for

**How it showed.** `status` was green while the files that a restore or a drop had put aside had one copy, or lay in one zone. Paused workers retired with the last copies of a dropped table. And any rebalancing came before a last copy.

**Found by.** Model testers of writes (JW21) and of the operator's tools (JO01, JO03, JO15, KC05). The manual admitted it of dropped tables (N07).

**Cause.** There were two lists. The history's went by a table's id, which a restore changes and a drop ends, and that of the versions left out whatever the history had. Each had its own test of enough copies, by hosts alone, and retirement counted only what answering workers had.

**Fix.** `History::kept_files` is the one list, and repair's own test of hosts and zones judges it. A silent worker is taken to have all that it last had. A pass copies these files first if they are in more danger than the tables' own. `status` counts those that are short or lost, and is not green until a worker that has just started has been asked for its files.

**Test.** `JO01`, `JW21`, `JO03` and `JO15` in tests/defects, and `a_dropped_table_whose_files_are_lost` in test_versions_in_doubt.py.

**Cost.** A dropped table is repaired for its day. A dead worker that may have the last copy of a version stays listed for 15 times `--away-seconds`. At first it stayed until that was forgotten, which a model tester of the fixes showed to stall the steps for lost rows for a day (KD02). A worker that is paused for longer than that can still leave with such a copy. The leader remembers each worker's listed files, at 16 bytes a copy.
