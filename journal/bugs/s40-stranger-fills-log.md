# S40: anybody could fill the log

**How it showed.** Each request for `/signed-in` wrote its caller's own text to the log.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Every failed sign-in was logged.

**Fix.** Until the provider has vouched for somebody, a failure is only counted, and shown to the browser. After that it goes
into the history.

**Test.** `test_S40_*` in `tests/defects/test_security.py`.

**Cost.** A provider that is set up wrongly shows in the console and the metrics, and not in the log.

**Who tried to break it.** A second engineer, who did not write it, sent 1,300 long or damaged requests with no token, to the routes of signing in and by all three protocols. The log did not grow.
