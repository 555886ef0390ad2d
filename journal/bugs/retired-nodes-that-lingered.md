# OA10, OA11, OA12, RA11: retired nodes lingered, and an added one lacked its flags

**How it showed.** A coordinator that was restarted just after lost workers had been retired waited for them for ever. `cluster up` brought a retired worker back.
A coordinator that was retired while paused served on, unlisted. `cluster add` left out the `--worker-flag`s.

**Found by.** Model testers of the operator's tools and of the promises.

**Cause.** `retire` ended before the replica set was replaced. cluster.json recorded neither retirements nor the common flags. A coordinator never looked for its own name.

**Fix.** `retire` replaces the replica set itself. `cluster down` notes who has left, and cluster.json has `worker_flags`. A coordinator that reads of its retirement stops.

**Test.** tests/defects/test_replacements.py.

**Cost.** `cluster down` first asks for the status, for up to 3 s.

**After a kill, and in older clusters (OA11, OA12).** `cluster up` has each worker ask to join only if the catalog still lists it, and notes those that are refused. They exit with status 3. A cluster.json with no `worker_flags`
gives a new worker the flags that all the others have, each with its value (a model tester found one cut from it, SG04). Three small things were mended with these: the addresses of a cluster with a certificate begin with `https://`, `--trust-disk` has a variable,
and an error that cannot be written is no panic. The tests are in tests/defects/test_operators_tools.py.

**A joining that was lost (SG07).** A model tester of that fix added a worker while the others were down, and then lost the catalog. No mirror had the joining, so `cluster up` took the worker for retired.
A worker now notes the version that admitted it, in the file `admission`. It is retired only if the log has that very version: a retirement is witnessed, and so is all before it.
That takes one more synced file at a worker's start, and node protocol 16. The test is `test_SG07_*` in tests/defects/test_cold_starts.py.
