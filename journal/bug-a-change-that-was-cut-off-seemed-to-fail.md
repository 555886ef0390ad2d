# A change that was cut off seemed to have failed

**How it showed.** While one machine was paused, about one UPDATE in six that had committed ended with the transient `cut_off`: 53000 over PostgreSQL, and `Unavailable` over Flight SQL. A client that goes by the code would repeat it.

**Found by.** A tester of the clients.

**Cause.** A coordinator that finds itself cut off drops a change at any point, and only the words of its error said so.

**Fix.** The code is `outcome_unknown`, and it is not transient. `catalog_full` leaves the same doubt, and has the same codes in those two protocols.

**Test.** `test_a_change_does_not_wait_on_a_coordinator_that_is_cut_off` in `tests/clients/test_terminal.py`, which asked for `cut_off` before.

**Cost.** A change that had not begun to commit is in doubt too.

**Who tried to break it.** A second engineer, who did not write it, counted up by UPDATEs over HTTP, PostgreSQL and Flight SQL through nine pauses of workers,
coordinators and the catalog, and looked after each. Of 15 errors, nine said that the outcome was unknown, and four of those had committed. None of the other six had. The
changed test was checked too, and asks more than before.
