# An empty `executemany` ran its change once

CA33. Found by a model tester of the clients.

**How it showed.** Over Flight SQL, a change with no `$1` ran once for a table of no rows, and once for one of three.

**Cause.** The upload of such a statement was not read.

**Fix.** It always is. Columns with no row run nothing, and several rows are refused. An upload with no columns runs once, since that is what a driver sends when nothing is bound.

**Test.** `tests/defects/test_unmeant_changes.py`.

**Cost.** Nothing on a hot path.

## An empty iterator cannot be told from one run (PC10)

ADBC 1.13 was run against a mock server that recorded every call: its headers, its command, and the bytes of its schema and batches.

| Call | Must run | What is sent |
|---|---|---|
| `executemany(sql, iter([]))` | never | `CreatePreparedStatement`, then a `DoPut` with no columns and one batch of no rows |
| `executemany(sql, [()])` | once | the same bytes |
| `executemany(sql, None)`, which is how a prepared change with no parameters is run | once | the same bytes |

The driver drops a binding that has no rows before it sends anything. So a server must treat the three alike. To run none would lose an acknowledged change.
`test_an_empty_iterator_and_one_run_are_the_same_on_the_wire` repeats the recording, and fails once a driver tells them apart.

**Fix.** Such a call is refused, with its cause, unless it is a `CREATE` with no `OR REPLACE`, which neither adds a row to a table nor takes one away.
Only a client whose user agent names ADBC is refused. Other drivers, such as JDBC's, prepare every statement, and would have no way left to run one.

**Test.** `test_PC10_*` expected the call to succeed and do nothing, which no server can give. It now expects the refusal, of five kinds of change, with the rows unchanged.
`test_a_change_over_flight_sql_runs_once_*` expected `executemany(insert, None)` to run once, which is the same call. It now expects the refusal, and then the row from `execute`.

**Cost.** An ADBC program that prepares such a change with no parameters must use `execute`, or not prepare it.
