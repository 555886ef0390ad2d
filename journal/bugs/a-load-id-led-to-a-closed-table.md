# A load's id led a loader to a closed table

**How it showed.** A loader sent rows to a table of their own, under the id of a load of `payroll` and with `id_is_random=true`. The errors told its name, columns and row counts, and whether
a guess of its rows was right. With `staging`, the rows went among those that the next `--replace` committed.

**Found by.** A tester of the operator's tools.

**Cause.** A load that is sent again follows its table through a renaming, by the client's word. Rights were checked only for the name that was sent.

**Fix.** A load or a publication follows a renaming only to a table that its sender may write (`name_now`).

**Test.** `test_a_load_id_leads_no_loader_*` in `tests/defects/test_operations.py`.

**Cost.** A repeat whose table has been renamed and closed to its loader meanwhile is refused, and not recognised.

**Who tried to break it.** A second engineer, who did not write it, sent a closed table's load id in five loads and two publications into other names, and reached
nothing of it. Ten repeats after a renaming doubled no row. But an id that is sent to the table's old name still tells its new one, and a refused repeat can be told
that nothing was loaded though its first attempt is in.

**Later (W26).** That last message was confirmed. A load whose table has gone by its name first looks in the history for its own id, and says that it went in.
The test is `test_W26_*` in `tests/defects/test_sources.py`.
