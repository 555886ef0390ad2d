# JB05: the history calls a large `DELETE` an update

**Found by.** A model tester of the console.

**How it showed.** After a `DELETE` of 15,000 of 19,990 rows, `DESCRIBE HISTORY` said `update`, with 19,990 rows removed. The rows themselves were right.

**Cause.** Not traced.

**Test.** tests/defects/test_first_week.py, `JB05`.

**Open.**
