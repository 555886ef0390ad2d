# S26: a value in an error could steer the terminal

**How it showed.** An error that quoted a stored value printed its control characters raw.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only cells were made printable.

**Fix.** So are errors, in the command and in the shell, and the warnings and notes of loads, syncs and restores.

**Test.** `test_S26_*` in `tests/defects/test_security.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, put escapes in the names of tables, columns, views and aliases, and in running SQL, and ran status, queries, a load, an export and a backup,
all but the first on a terminal. None came through, there or in the logs.
