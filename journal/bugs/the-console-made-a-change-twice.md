# The console made a change twice

**How it showed.** `SET v = v - 10` took 20, when a proxy closed the connection before the reply.

**Found by.** A tester of the clients.

**Cause.** Chromium sends a request again, unasked, if a connection that it has used before closes with no reply.

**Fix.** The console first asks for a nonce, and sends it with the change. Only the coordinator that issued it can spend it, at any other's request, and only
once (`query/nonces.rs`). The repeat is refused as `outcome_unknown`.

**Test.** `test_a_change_that_the_browser_repeats_is_made_once` in `tests/defects/test_drivers.py`.

**Cost.** One more request for each change in the console, and a new method between coordinators. A change is refused if that coordinator is lost between the
two.

**Who tried to break it.** A second tester sent each of 40 nonces four times at once, through two coordinators and without a browser. Each let exactly one
INSERT through, and a query could still be resumed with its nonce.
