# A REVOKE or a change missed a name with capitals outside ASCII

**How it showed.** After `ballpark load Зарплата ..`, `REVOKE SELECT ON Зарплата FROM PUBLIC` said `done`, and every reader could still run `SELECT * FROM Зарплата`.
`CREATE TABLE IF NOT EXISTS` made a second table by that spelling, which took the INSERTs that no SELECT saw. So did `ADD COLUMN IF NOT EXISTS Âge`, and an UPDATE of it.

**Found by.** A tester of the operator's tools.

**Cause.** A query first [leaves such capitals as they are](capitals-outside-ascii.md). A change or a grant puts them in lower case.

**Fix.** A table, view or column that a change or a grant names without quotes is refused if a query would find another by that name (`sql/capitals.rs`). The error gives both spellings.

**Test.** `test_no_change_misses_what_a_query_finds_by_the_same_capitals` in `tests/defects/test_names.py`.

**Cost.** That refusal. Where both spellings exist, a change needs quotes.

**Who tried to break it.** A second engineer, who did not write it, reran the case and tried 24 statements with such names, an export and a restore, and found none that missed in silence. A grantee who is spelled like such a table needs quotes too.
