# One load forgot what another had done (FE06, FD04, FD07)

**Found by.** Model testers of loading.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| FE06 | After `sync --where`, a `sync` with a wider filter said "in step". | Only `load` recorded its filter, and only as a hash. | Both record it, with its text once for each load. A `sync` with another filter reads those files for a row that passes the new one and not the old. |
| FD04 | Spark's `\\` stayed doubled in a later load that had no `\"`. | Escapes were shared within a load only. | **Tried and undone.** With escapes as a finding of the table, a tester's sound file from another writer lost a backslash unasked (PG04), which is worse. |
| FD07 | `dept=01` joined an earlier load's `dept=1`. | Only the listed folders were compared. | So are those of the recorded files. |

Comparing the filters' texts alone would refuse a job whose filter moves on each day, which works today.

**Tests.** `FE06`, `PG14` and `FD07` in tests/defects/test_later_loads.py.

**Cost.** Such a job reads its earlier files again at each run, or once under `--every`. One whose filter stays the same reads nothing more.
