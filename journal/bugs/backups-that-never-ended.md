# OA04, OA05, OA09, OA14: backups that never ended, or were of nothing

**How it showed.** A listing of over 6 s failed. A silent coordinator cost 300 s. Under small loads, a backup whose folder took longer to read than the history began again for ever.
With no variables set, an empty embedded cluster was backed up.

**Found by.** A model tester of the operator's tools.

**Cause.** The command went by time limits and not by signs of life, pinned no snapshot, and read every old file again before the new ones.

**Fix.** It waits while its coordinator is alive, and holds a request open that pins the snapshot. New files come first, and none is checked twice.
An embedded cluster with no tables is refused, and `backup`, `restore` and `sync` say when they use the embedded one.

**Test.** tests/defects/test_backups.py.

**Cost.** Replaced files stay on the workers for as long as a backup runs. With several coordinators, each file takes one more small request.
