# A change that was cut off seemed to have failed

**How it showed.** While one machine was paused, about one UPDATE in six that had committed ended with the transient `cut_off`: 53000 over PostgreSQL, and `Unavailable` over Flight SQL. A client that goes by the code would repeat it.

**Found by.** A tester of the clients.

**Cause.** A coordinator that finds itself cut off drops a change at any point, and only the words of its error said so.

**Fix.** Once the commit has begun, the code is `outcome_unknown`. `catalog_full` leaves the same doubt, and has the same codes in those two protocols. Before that it is `cut_off`, which for a statement now means that nothing was changed.

The first fix gave every such change `outcome_unknown`, and not as transient. The checker of promises found on seed 1 that a valid DELETE was so refused for good, though it had never read a row.

**Test.** `test_a_change_does_not_wait_on_a_coordinator_that_is_cut_off` in `tests/clients/test_terminal.py` has both cases.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, counted up by UPDATEs over HTTP, PostgreSQL and Flight SQL through nine pauses of workers,
coordinators and the catalog, and looked after each. Of 15 errors, nine said that the outcome was unknown, and four of those had committed. None of the other six had. The
changed test was checked too, and asks more than before. That was the first fix.
A third engineer, who did not write it, tried the second with 3,327 writes over HTTP, the command line, Python, PostgreSQL and Flight SQL, through 38 pauses and
dropped links, on both catalogs. None of the 690 that were told that nothing was changed took effect. Of 167 in doubt, 120 did, and no update or insert counted
twice. An undo still ends with `cut_off` though it takes effect, and only its words say that it may have. The changed test is as strict as both earlier ones: it asks
each case for its one code and its advice, counts the rows after `cut_off`, and fails on the first fix. It no longer asks that the doubt be not transient, and it
tries no client; a resume of such a change was refused.
The manual now says so of an undo and of a load. Both name a load's id, so a repeat changes nothing twice.
