# KB09: `COPY .. TO` wrote a text as the end marker

**Found by.** A model tester of the clients and connectors.

**How it showed.** The text `\.` in an answer of one column was written with no quotes. `COPY .. FROM` of that CSV left the row out with no error, when it was the last.

**Promise.** No value changes on its way through a driver (docs/clients.md).

**Cause.** `csv_line` in crates/server/src/cells.rs does not quote it.

**Fix.** With [the clauses that were passed over](clauses-that-were-passed-over.md).

**Test.** `KB09` in tests/defects/test_connectors.py.
