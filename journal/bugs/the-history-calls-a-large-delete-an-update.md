# JB05: the history calls a large `DELETE` an update

**Found by.** A model tester of the console.

**How it showed.** After a `DELETE` of 15,000 of 19,990 rows, `DESCRIBE HISTORY` said `update`, with 19,990 rows removed. The rows themselves were right.

**Cause.** A version's rows were counted by those that left their segments, and a large change writes a segment again with the rows that stay.

**Fix.** No more rows count as removed than the entry's statements have matched. Entries of format 18 are described as they were.

**Test.** tests/defects/test_first_week.py, `JB05`.
