# The clauses of changes were judged by their spelling

**Found by.** A model's review of the fixes for ignored clauses. No ignored clause was found.

**Cause.** A change or a `CREATE TABLE` was accepted if it printed as its understood parts did. A field that the parser sets and does not print would have passed.

**Fix.** `plan/statements/clauses.rs` takes each apart with no `..`, so a new field does not compile until it is judged. The nine comparisons are gone.

**Test.** tests/defects/test_clauses.py. Its new cases passed before too, and guard the move.
