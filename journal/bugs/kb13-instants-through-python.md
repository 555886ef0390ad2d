# KB13: instants became plain times on their way through Python

**Found by.** A model tester of the clients and connectors.

**How it showed.** A table that was loaded from a query's frame, or made from a `datetime` parameter with a zone, had another day than its original for a session in Tokyo. `$1 AT TIME ZONE 'Asia/Tokyo'` is refused from Python and Flight SQL, and answered over HTTP and PostgreSQL.

**Promise.** No value or parameter changes on its way, and every way in gives the same answers (docs/clients.md, docs/sql.md).

**Cause.** crates/server/src/http/arrow.rs sends no zone and no mark. `_parameter` in python/ballpark/_client.py takes the offset away, and so does `literal` in crates/server/src/flight.rs.

**Fix.** Open.

**Test.** `KB13` in tests/defects/test_connectors.py.
