# Over PostgreSQL, a list was taken for one text

**How it showed.** With psycopg, `s IN %s` of a list matched nothing, and `DELETE .. WHERE s NOT IN %s` deleted every row. `= ANY(%s)`, which is the right spelling, failed.

**Found by.** A tester of the clients.

**Cause.** Each value is bound in parentheses, so the first became `IN ('{a,b}')`. An array was read as a text wherever it stood.

**Fix.** A parameter straight after `IN` is a syntax error, as in PostgreSQL. `= ANY($1)` and `<> ALL($1)` take an array, in text or binary, and become `IN` and `NOT IN` of its items (`postgres/lists.rs`). A parameter that is declared as an array is refused anywhere else.

**Test.** `test_a_list_is_not_taken_for_one_text` and `test_a_list_may_be_the_parameter_of_any_and_all` in `tests/defects/test_drivers.py`.

**Cost.** `IN $1` with one value, which was right, is refused too. An array with a cast, as in `ANY($1::INT[])`, is still not read.
An empty list is a subquery, as it is over HTTP, and so is refused in a select list, an `UPDATE` and a `DELETE`.

**Who tried to break it.** A tester who did not write it compared some 40 lists from psycopg, in text and binary, with DuckDB, and sent JDBC's arrays and malformed ones. Only [UUIDs](a-span-as-a-parameter.md) gave wrong answers. A list of 3,000 dates is refused as too long, though 33,000 integers are not.
