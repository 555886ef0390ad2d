# OA10, OA11, OA12, RA11: retired nodes lingered, and an added one lacked its flags

**How it showed.** A coordinator that was restarted just after lost workers had been retired waited for them for ever. `cluster up` brought a retired worker back.
A coordinator that was retired while paused served on, unlisted. `cluster add` left out the `--worker-flag`s.

**Found by.** Model testers of the operator's tools and of the promises.

**Cause.** `retire` ended before the replica set was replaced. cluster.json recorded neither retirements nor the common flags. A coordinator never looked for its own name.

**Fix.** `retire` replaces the replica set itself. `cluster down` notes who has left, and cluster.json has `worker_flags`. A coordinator that reads of its retirement stops.

**Test.** tests/defects/test_replacements.py.

**Cost.** `cluster down` first asks for the status, for up to 3 s. A cluster that was killed and not taken down still starts its retired workers.
