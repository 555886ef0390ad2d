# Regular expressions were read in another dialect

**How it showed.** `\d`, `\s` and `\b` took in digits, spaces and letters of any alphabet. `[a&&b]`, `[+--]`, `\<` and the flag `m` meant something else than in DuckDB. In a replacement, `\\` gave two backslashes and `\10` nothing. And `regexp_replace(s, '^(a)|b.*$', '\1')` gave `a` for `abc`.

**Found by.** A tester of the fixes to memory and cancels.

**Cause.** They went to Rust's library as they were written. The last is a shortcut of DataFusion's, which takes every match of such a pattern to be of the whole text.

**Fix.** Patterns, replacements and flags are respelled (`plan/dialect/patterns.rs`): constants as the query is planned, and others row by row.

**Test.** `tests/defects/test_patterns.py`.

**Cost.** `\w` is now of ASCII too, as in DuckDB; `\pL` is a letter of any alphabet. The tests that need a pattern that is dear to compile use that. The shortcut is given up. A projection that stores the result of such a pattern keeps its old values until it is built again.

**Who tried to break it.** A second tester ran 783 random patterns over 15 texts each. Five differed from DuckDB, all for `\B`, which RE2 also finds between the
bytes of `é`. 38 were refused, as they had been before.
