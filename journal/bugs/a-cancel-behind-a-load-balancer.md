# Behind a load balancer, PostgreSQL's cancel was dropped

**How it showed.** With several coordinators behind one address, most cancels did nothing, and the query ran on.

**Found by.** A tester of the clients.

**Cause.** A cancel comes on a connection of its own, and each coordinator knew only its own clients' keys.

**Fix.** A coordinator passes a key that it does not know on to the others (`query/interrupts.rs`).

**Test.** `test_a_cancel_that_reaches_another_coordinator_is_passed_on` in `tests/defects/test_edges.py`.

**Cost.** One more request between coordinators. A stranger's cancel costs one call to each, and counts as a stranger's connection meanwhile.

**Who tried to break it.** A tester who did not write it cancelled by way of each of three coordinators, with a wrong secret, with a third paused, and in a flood of strangers' cancels. Only the right query ended. But if the connection's own coordinator is paused for over a second, the cancel [could arrive late](a-late-cancel-ended-the-next-statement.md) and end the next statement.
