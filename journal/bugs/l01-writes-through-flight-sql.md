# L01: writes through Flight SQL were lost

**How it showed.** ADBC's `execute` returned for 20 INSERTs, and none was stored. A ticket that was fetched twice inserted twice.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A write ran only inside DoGet, which the driver does not wait for, and cancels with its next statement.

**Fix.** A write runs within GetFlightInfo and gets no ticket, and DoGet refuses one. An update reports its count, and takes one
row of parameters. Its siblings: an export of `; DELETE` and `DECLARE ... FOR DELETE` are refused, and `COMMIT AND CHAIN` or
`ROLLBACK WORK TO` no longer end the transaction in which writes are refused.

**Test.** The three `test_L01_` tests in tests/defects/test_lake.py.

**Cost.** A change of protocol: the FlightInfo of a write has no endpoint.

**Who tried to break it.** A second engineer, who did not write it, ran writes by ADBC's execute, executemany, prepare, schema and
partition calls, and through a rolling restart and four kills of coordinators. Each that returned was stored once.
