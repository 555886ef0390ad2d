# RB05, RB06, RB08: work stayed with a coordinator that was partly cut off

**Found by.** A model tester of the core.

| | How it showed, and why | Fix | Cost |
|---|---|---|---|
| RB05 | Upkeep stopped while its leader had lost half of the workers or fewer. It gave way only for more. | **Open.** Having another lead too was tried. A model tester showed that the two then undid each other's moves six times a second (SC01). | |
| RB06 | An export broke off, since its reply began before any holder was asked. | It first pings the holders, and is refused with `cut_off`. A cut that comes later still breaks it off. | With several coordinators, a round of pings, of up to 0.4 s. |
| RB08 | Where workers could not call the coordinator, a load took six minutes to fail. Its patience was counted in attempts. | After three attempts it is counted in time too. | None. |

**Tests.** tests/defects/test_partial_cuts.py.
