# A text that went on in the next line was cut short

**How it showed.** `SELECT 'a'`, with `'b'` in the next line, gave `a`. PostgreSQL and DuckDB give `ab`.

**Found by.** A tester of the clients.

**Cause.** The parser took the second text for an alias. Anywhere but at the end of a selected column it was a syntax error.

**Fix.** It is refused everywhere, with the advice to write `||` (`plan/sql/parse.rs`).

**Test.** `test_a_text_that_goes_on_*` in `tests/defects/test_functions.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it tried eight statements with line breaks beside texts, in lists, a `CASE` and comments. Only a text that went on was refused.
