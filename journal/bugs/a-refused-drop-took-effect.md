# A DROP that was refused had taken effect

**Found by.** A model tester of the records against the promises (RA18, RA10).

**How it showed.** DROP TABLE, CREATE TABLE or REVOKE with a `focus` in its request got 400, and had happened. While a worker was down, they sent no line for 8 s.

**Cause.** They were committed while they were being prepared: before the request's last check, and before there was a stream.

**Fix.** Preparing a statement changes nothing. These begin after every check, and get a stream if they take over 0.8 s.

**Test.** `test_a_request_that_is_refused_*` and `test_a_definition_that_waits_*` in tests/defects/test_transactions.py.

**Cost.** One that fails after that time says so in its last line, and not in the HTTP status.
Six older tests, in `test_catalog.py` and `test_quorums.py`, ask for the same error there.
