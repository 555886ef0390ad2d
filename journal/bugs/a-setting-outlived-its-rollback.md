# A setting outlived its ROLLBACK, a cursor began late, and a piped script lost letters

**How it showed.** A pool's next borrower got estimates. A cursor lacked rows that were deleted after its DECLARE. A script that was piped to `ballpark query`
lost a carriage return or a backspace inside a text.

**Found by.** A tester of the clients.

**Cause.** Settings were no part of a transaction. A cursor ran at its first FETCH. The pipe was read through the line editor.

**Fix.** ROLLBACK and a failed batch restore the settings. A cursor runs at its DECLARE. A pipe is read as it is.

**Test.** `test_a_rollback_takes_a_setting_back`, `test_a_cursor_has_the_rows_of_when_it_was_declared`, `test_a_piped_script_keeps_every_letter_of_its_texts` in
`tests/defects/test_drivers.py`.

**Cost.** A cursor that is never fetched from is run all the same. `ROLLBACK TO` restores no setting.

**Who tried to break it.** A second tester tried 12 sequences of SET, RESET, errors and ends of transactions, a cursor whose table was emptied and altered
before its first FETCH, and piped scripts with CRLF. No SET outlived its ROLLBACK, the cursor kept its rows, and the scripts ran.

`ROLLBACK TO` [has since been mended](a-setting-outlived-its-savepoint.md).
