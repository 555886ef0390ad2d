# D20: a join that was given up was committed later

**How it showed.** Two workers came back on other addresses. A coordinator later put their old ones back, and queries waited with
every worker up.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A request that was dropped stayed among those waiting for the next commit.

**Fix.** It leaves with its request. Before a join is committed, the coordinator calls the worker at the address that it gave, and
checks its name and disk. And a worker that learns from its announcement that the catalog has it elsewhere joins again.

**Test.** `test_D20_*` and `test_D09_a_rolled_back_catalog_finds_workers_that_have_moved_since` in tests/defects.

**Cost.** One more call for each join. A worker that the coordinator cannot call cannot join.

**Who tried to break it.** A second engineer, who did not write it, moved a worker twice while both coordinators were paused with its first
join in their sockets, three times over. Both then had it at its last address.
