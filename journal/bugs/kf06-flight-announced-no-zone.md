# KF06: Flight SQL announced an instant without its zone

**Found by.** A model tester of the fixes of instants. The last release does not have it.

**How it showed.** Over ADBC's Flight SQL driver, every query with a `TIMESTAMPTZ` among its columns failed: "endpoint 0 returned inconsistent schema".

**Promise.** An instant leaves in UTC over Flight SQL (docs/sql.md).

**Cause.** In crates/server/src/flight.rs the rows go through `sent_columns`, and the schema that `describe` announces does not.

**Fix.** The schema that a statement announces has the zones that its rows have.

**Test.** `KF06` in tests/defects/test_fixes_of_ids.py.
