# A coordinator that was dropped took ten minutes of the history with it

**How it showed.** It was stopped and retired, as the runbook says. `query_history` lacked its last rows, and the answer had no notice.

**Found by.** A tester of the operator's tools.

**Cause.** They were in its own folder, for its next start.

**Fix.** A coordinator that is stopped hands its files to another, which syncs them under the same names, so each still lands once. Loading them would take the
workers and the catalog, which may be stopping too. One that is stopping takes none.

**Test.** `test_a_coordinator_that_is_stopped_leaves_its_history_once` in tests/defects/test_operations.py.

**Cost.** One more request between nodes, and a stop takes up to 5 s longer if the others hang. So it does if it must load them and the workers or the catalog are down.
A backup has only the rows that are in the table.

**With no other running.** The rows stayed in its folder then, and were lost if it was retired. Now it loads whatever nobody takes, within the same 5 s and under the same
names. So such a stop adds a version to the catalog. `test_a_coordinator_that_stops_last_*` and `test_an_only_coordinator_*` in `tests/defects/test_remnants.py` test it.

**With no table, or no workers.** What cannot be loaded is stashed in the catalog, up to 32 MiB, and the next coordinator to load the history takes it from there under
the same id. Leaving the files on workers was weighed, and would not help when those stop first. If the catalog is down as well, no node is left that could
take the rows. They stay in the folder for the next start, and the log says so.

**Who tried to break it.** A tester who did not write it stopped one, two or all of three coordinators under load, also while the others were paused, and then
retired one. Each of 2,414 answered queries was in the history once.
A second engineer, who did not write the loading, stopped a coordinator while the other was stopped or paused, while the workers were paused for the whole 5 s or
nearly, and with the whole cluster. Once all ran again, each of 150 queries was there once. None was retired.
Another, who did not write the load at a first stop, stopped new clusters of one and two coordinators. The rows were there once, and closed to a reader. But such a cluster then has its own
`query_history`, so a full restore leaves out the backup's, and says so. A stop after the workers' takes 5 s. The changed test only lost its mark as expected to fail, and fails on the build
before.

A coordinator was also made to load its rows before `query_history` exists. That worked, but a new cluster that had been stopped once then kept its own history in a restore, and left out the backup's.
That is worse, and two tests of the cluster failed by it too. So it was undone.

A second engineer, who did not write it, queried and stopped new clusters of one, two and three coordinators, and then restored into them. Each had the backup's history.
