# KH12: Python kept the answer of a query behind two kinds of comment

**Found by.** A model tester of the clients and connectors.

**How it showed.** A query began with a `--` comment and then a nested block comment, or with a `--` comment that a lone carriage return ends. Asked again after an `INSERT`, it gave its first answer.

**Promise.** A query runs each time that it is asked for an answer (python/README.md).

**Cause.** `_past_comments` in python/ballpark/_client.py, the fix of KF04, passes only block comments that come first. So the query is taken for a change.

**Fix.** Line comments and nested ones are passed over in any order.

**Test.** `KH12` in tests/defects/test_cut_clients.py.
