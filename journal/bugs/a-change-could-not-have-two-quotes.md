# A change could not have two quotes in a row

**How it showed.** An INSERT, UPDATE, DELETE or view with such a text, or with a backslash before a quote, was refused, even as a parameter.

**Found by.** A tester of the clients.

**Cause.** A change is printed and parsed again, and sqlparser prints those texts wrongly.

**Fix.** They are printed as `E'..'`, as queries of PostgreSQL's catalog already did.

**Test.** `test_a_change_may_have_any_text` in `tests/defects/test_drivers.py`.

**Cost.** It is still refused beside syntax that only DuckDB has, such as `//`.

**Who tried to break it.** A second tester put 14 texts with quotes, backslashes and control letters through INSERT, UPDATE and a view. Each came back as it was
sent.
