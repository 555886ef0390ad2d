# Instants left without their zone

JC02, JC24, KB13, W11, and half of EC06. Found by model testers of the clients.

**How it showed.** node-postgres outside UTC read each instant hours off, and so did Ibis, and DuckDB from an export. A table that was loaded from one of Python's frames had other days outside
UTC. JDBC outside UTC read an earlier release's instants hours off.

**Cause.** Inside, an instant is a plain timestamp with a mark. Only PostgreSQL's sessions outside UTC, and JDBC, turned the mark into a zone. Python and Flight SQL also took the zone off a parameter.

**Fix.** `server/src/instants.rs` gives every instant its zone, for PostgreSQL, Flight SQL, Python and exports. That ends the kind of instant which a query had asked for by name. A parameter keeps
its zone, and one beside an instant is asked for as a `timestamptz`. JDBC outside UTC is refused a timestamp that an earlier release left unmarked, until `ALTER COLUMN .. TYPE` says what it is:
the two kinds were stored alike, so only its owner knows.

**Test.** `JC02` and `JC24` in `tests/defects/test_clients_and_rights.py`, `KB13` in `test_connectors.py`, and `W11` in `test_instants.py`. That one wanted the right instant from an undeclared column,
which cannot be had. It now wants the refusal, and then the right instant.

**Cost.** A program in UTC gets times with a zone where it got plain ones. JSON is as it was.

**A regression (KF06).** A model tester of the fix found that Flight SQL announced an answer's columns without the zone that its stream had, so ADBC refused every answer with an instant. Both now go through `sent_columns`.
