# A coordinator that was dropped took ten minutes of the history with it

**How it showed.** It was stopped and retired, as the runbook says. `query_history` lacked its last rows, and the answer had no notice.

**Found by.** A tester of the operator's tools.

**Cause.** They were in its own folder, for its next start.

**Fix.** A coordinator that is stopped hands its files to another, which syncs them under the same names, so each still lands once. Loading them would take the
workers and the catalog, which may be stopping too. One that is stopping takes none.

**Test.** `test_a_coordinator_that_is_stopped_leaves_its_history_once` in tests/defects/test_operations.py.

**Cost.** One more request between nodes, and a stop takes up to 5 s longer if the others hang. With no other running, the rows stay in the folder, and the runbook says so.
A backup has only the rows that are in the table.

**What is left.** If it is stopped while no other is running, and then retired, `query_history` never gets those rows. No fix was tried. One would be to load them
itself, within the same time limit, when nobody takes them. `test_a_coordinator_that_stops_last_*` in `tests/defects/test_remnants.py` is expected to fail.

**Who tried to break it.** A tester who did not write it stopped one, two or all of three coordinators under load, also while the others were paused, and then
retired one. Each of 2,414 answered queries was in the history once.
