# D14: a coordinator answered while the witnesses of a load were down

**How it showed.** A load was acknowledged with one worker down. The catalog was put back, only that worker was up, and the exact
answer lacked the load.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A coordinator that could not be certain served all the same, after 3 s.

**Fix.** It waits, and tells its clients and its log which workers it needs. To make that rare, another coordinator that is
serving can vouch for the log, and workers that are retiring are not waited for. A note in the coordinator's own folder was
considered and left out: the embedded catalog is usually in that folder, so the two go back together.

**Test.** `test_D14_*` in tests/defects. Two tests in `rollback.rs` required an answer in doubt, and now require the wait.

**Cost.** Availability. With workers down on two hosts (or any worker, where there is only one copy), a coordinator that starts
does not serve unless another is serving. One that lapses does not either, unless it is the only one, or another has not lapsed,
or all the others answer. `--trust-catalog` chooses the other way.

**Who tried to break it.** A second engineer, who did not write it, started clusters of four shapes with each worker missing in turn, and each
answered. The rollback of a witness together with the catalog was not seen, and [now is, wherever it can be](d14-a-witness-rolled-back.md).
