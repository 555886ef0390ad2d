# KB10: `t WITH (VERSION = 5)` read the present

**Found by.** A model tester of the clients and connectors.

**How it showed.** It gave today's rows as an exact answer. `AT (VERSION => 5)` gives that version's.

**Promise.** No other version is ever read in the place of one that is asked for (docs/versions.md).

**Cause.** `AT` travels as a table's hint (crates/sql/src/versions.rs), and any other hint is ignored.

**Fix.** With [the clauses that were passed over](clauses-that-were-passed-over.md).

**Test.** `KB10` in tests/defects/test_connectors.py.
