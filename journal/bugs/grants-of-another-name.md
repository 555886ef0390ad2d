# A closed table opened under a name that had other grants

**How it showed.** `REVOKE SELECT ON Payroll FROM PUBLIC` and then `ballpark load Payroll` made a table that everybody could read. `ALTER USER Ada SET max_queries = 0` did not shut `Ada` out.
And a closed table that was renamed to `old` got the readers of a dropped table that had once had that name.

**Found by.** A tester of operations.

**Cause.** SQL puts a name in lower case, and loads and tokens do not. Grants outlive their tables, and a name's own grants prevail in a renaming.

**Fix.** A load makes no table whose name in SQL is closed. A limit under a user's name in lower case holds for them, and lifts no other. A renaming is refused if it would give a table that is closed by name another reader.

**Test.** `test_a_name_with_capitals_escapes_*` and `test_a_closed_table_is_not_renamed_*` in `tests/defects/test_sharing.py`.

**Cost.** To rename such a table into a name that more people read, grant it to them first. Of two users whose names differ only in case, one is held to the other's limits unless they have their own.

**Who tried to break it.** A tester who did not write it loaded into four other spellings of a closed name, and each was refused. Closed and open tables were renamed and
back, and only the two renamings that would have added a reader were refused. `Ada` was shut out by a limit for `ada`, and let in by one of her own.
