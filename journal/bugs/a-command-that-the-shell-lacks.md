# A script went on past a command that the shell lacks

**How it showed.** Piped into `ballpark query`, `\copy t from a.csv` printed the help and loaded nothing. The script went on, and exited 0.

**Found by.** A tester of the clients.

**Cause.** Any unknown command was taken for a call for help.

**Fix.** It is an error, which ends a script as any other does.

**Test.** `test_a_script_stops_at_a_command_*` in tests/defects/test_lake.py.

**Cost.** A script for psql must lose lines such as `\timing`.

**Who tried to break it.** A tester who did not write it piped in five scripts. The shell's own commands worked as before. One with `\timing` or `\q;`, which used to print the help and go on, now stops with an error.
