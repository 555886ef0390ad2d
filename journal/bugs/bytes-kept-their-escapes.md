# A cast to BYTEA kept its escapes

**How it showed.** `'\x61'::BYTEA` was four bytes, and not equal to `'a'`. As text, bytes lacked the escapes that DuckDB writes.

**Found by.** A tester who compared casts with DuckDB's.

**Cause.** Arrow's cast copies the bytes. No column has that type, so nothing had been done about it.

**Fix.** A text with a backslash is refused where it is cast to bytes or compared with them, since PostgreSQL and DuckDB read `\x6162` differently. Bytes are written as text as in DuckDB (`plan/dialect/spelling.rs`).

**Test.** `test_bytes_are_not_read_*` in `tests/defects/test_functions.py`.

**Cost.** Such bytes need `decode('6162', 'hex')`.

**Who tried to break it.** A tester who did not write it found that `decode(.., 'base64')::TEXT`, the only way to decode a text, now had escapes too. And bytes that `||` joins to a text had none, unlike DuckDB's.

After that: those have theirs, and `decode(..)` itself gives the text as it is, though not as a subquery's column. DuckDB has no such function.
A tester who did not write it compared five such queries with DuckDB, and all agreed.
Another found that such bytes are now refused if they are joined to a text and then compared with bytes, and so is a `concat` of bytes that are not UTF-8. The comparison is now answered: DuckDB's escapes are read wherever PostgreSQL reads them alike or not at all (`joined_bytes` in `tests/defects/test_remnants.py`).

Taking the constant for bytes was tried, and undone. It answers that comparison, but DuckDB's `'a'::BYTEA || 'c'` is the text `ac`, and ours became bytes.
