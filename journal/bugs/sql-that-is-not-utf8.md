# SQL that is not UTF-8 was run with its letters replaced

**How it showed.** A Latin-1 script in psql stored Müller and Möller as one text, and `DELETE .. WHERE s <> 'Müller'` deleted Müller.

**Found by.** A tester of the clients.

**Cause.** pgwire puts U+FFFD in the place of what it cannot decode.

**Fix.** The bytes of each Query and Parse are checked first. It is refused in its turn, with 22021, and the connection goes on.

**Test.** `test_sql_that_is_not_utf8_is_refused` in `tests/defects/test_drivers.py`.

**Cost.** Such a script must be converted. `client_encoding` still has no effect.

**Who tried to break it.** A second tester sent Latin-1 in a query and in a parameter. Both were refused, the connection went on, and a real U+FFFD was taken.
