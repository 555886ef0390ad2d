# Behind a load balancer, PostgreSQL's cancel was dropped

**How it showed.** With several coordinators behind one address, most cancels did nothing, and the query ran on.

**Found by.** A tester of the clients.

**Cause.** A cancel comes on a connection of its own, and each coordinator knew only its own clients' keys.

**Fix.** A coordinator passes a key that it does not know on to the others (`query/interrupts.rs`).

**Test.** `test_a_cancel_that_reaches_another_coordinator_is_passed_on` in `tests/defects/test_edges.py`.

**Cost.** One more request between coordinators. A stranger's cancel costs one call to each, and counts as a stranger's connection meanwhile.
It is not repeated for a coordinator that cannot be reached, since it might then hit a later statement.

**Who tried to break it.** A tester who did not write it cancelled by way of each of three coordinators, with a wrong secret, with a third paused, and in a flood of strangers' cancels. Only the right query ended. But if the connection's own coordinator is paused for over a second, the cancel can arrive late and end the next statement.

**Still open.** A cancel that waits for a paused coordinator can end the statement that the client sends meanwhile, as it can in PostgreSQL. Holding the client until that
coordinator answers would block every cancel of a lost connection, and was not tried. The old bug was worse, so the fix stays. `test_a_cancel_that_is_passed_on_to_a_paused_*` is expected to fail.
