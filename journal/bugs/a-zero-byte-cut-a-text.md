# psql cut a text at a zero byte

**How it showed.** `SELECT 'a' || chr(0) || 'b'` showed `a`.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** PostgreSQL has no such texts, so most of what is built on libpq takes the byte for the end.

**Fix.** In the text format such a value is an error, with the code that PostgreSQL gives it. Binary results, COPY and the other protocols carry it whole.

**Test.** `test_psql_does_not_cut_` in tests/defects/test_lake.py.

**Cost.** psycopg 3 and JDBC, which read it rightly, get the error too, since a server cannot tell them from the rest. Texts are looked through once more.

**Who tried to break it.** A tester who did not write it put the byte at the end of a text, and in an error's message. The first was refused and the second
was escaped.
