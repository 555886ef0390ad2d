# An undo did not find rows that repair had moved

**How it showed.** A table was replaced by mistake, and then had a DELETE. The two workers that held the replaced rows were lost one after the other, and repair copied the rows each time.
`undo` then failed with "no copy of some of the rows can be reached", and for good if those workers were retired.

**Found by.** A tester of the operator's tools.

**Cause.** A replay asked only the holders that a segment had when it left the table. Later copies are in no entry of the catalog.

**Fix.** It asks the workers where the segments are, as a query of an old snapshot does.

**Test.** `test_an_undo_replays_rows_that_repair_has_moved_since_they_were_replaced` in `tests/defects/test_operations.py`.

**Cost.** One more exchange with the holders for each correction that is made again.

**Who tried to break it.** A second engineer, who did not write it, reran the case with the workers retired and with their disks wiped, and undid a replacement under eight corrections with a worker paused, and dead. Each undo left the right rows.
