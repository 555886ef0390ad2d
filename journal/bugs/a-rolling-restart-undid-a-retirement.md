# A rolling restart undid a retirement (KC11)

**Found by.** A model tester of the operator's tools.

**How it showed.** A worker had retired and left `status`, and had not been stopped yet. `ballpark cluster restart` had it join again, with no word of that. It then takes its share of the copies, while its operator believes that it can be thrown away.

**Promise.** A retired worker can be stopped for good once `status` no longer lists it. `cluster up` leaves such a worker out.

**Cause.** `restart` in crates/ballpark/src/local/mod.rs passes over only the retired workers that are stopped, and starts the others without `--unless-retired`.

**Test.** `test_KC11_*` in tests/defects/test_upkeep_and_restores.py. Its control stops and starts the whole cluster.

**Fix.** A restart passes over every worker that has retired, running or not.

**Cost.** None.
