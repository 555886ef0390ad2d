# RB05, RB06, RB08: work stayed with a coordinator that was partly cut off

**Found by.** A model tester of the core.

| | How it showed, and why | Fix | Cost |
|---|---|---|---|
| RB05 | Upkeep stopped while its leader had lost half of the workers or fewer. It gave way only for more. | Each coordinator states how many workers it has lost that another reaches, and all give way to the least (`upkeep/leader`). Having another lead *too* was tried first: the two undid each other's moves six times a second (SC01). | A cut counts after 3 s, and for 30 s more. |
| RB06 | An export broke off, since its reply began before any holder was asked. | It first pings the holders, and is refused with `cut_off`. A cut that comes later still breaks it off. | With several coordinators, a round of pings, of up to 0.4 s. |
| RB08 | Where workers could not call the coordinator, a load took six minutes to fail. Its patience was counted in attempts. | After three attempts it is counted in time too. | None. |

**Tests.** tests/defects/test_partial_cuts.py, and `test_RB05_*` in tests/defects/test_one_sick_machine.py.
