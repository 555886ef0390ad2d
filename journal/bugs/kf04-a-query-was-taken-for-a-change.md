# KF04: Python took a query for a change, and kept its answer

**Found by.** A model tester of the fixes of Python's changes. The last release does not have it.

**How it showed.** A `SELECT` came after a comment that held another. Asked again after an `INSERT`, it gave its first answer, as exact.

**Promise.** A query runs each time it is asked for an answer (python/README.md).

**Cause.** `ONLY_READS` in python/ballpark/_client.py gives up at a nested comment. That only cost a retry until `_send_once` began to keep the result of whatever it does not match.

**Fix.** With [Python's changes](python-ran-a-change-at-each-asking.md).

**Test.** `KF04` in tests/defects/test_fixes_of_ids.py.
