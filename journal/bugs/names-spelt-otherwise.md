# Two more spellings passed for other names

**How it showed.** `REVOKE ... FROM "USER:ada"` said "done", and left the grant to `"user:ada"`. A view of the history that was called `"a""b"` lacked the latest rows, with no notice.

**Found by.** A tester of the fixes to [REVOKE](revoke-of-another-spelling.md) and to [the history](history-silently-behind.md).

**Cause.** The prefix was taken off before the case was folded. A view's name was sought in the SQL, where a quote is written twice.

**Fix.** The case is folded first, and the name is sought without quotes.

**Test.** `test_a_revoke_with_a_prefix_*` and `test_a_view_with_a_quote_*` in `tests/defects/test_sharing.py`.

**Cost.** None.

**Who tried to break it.** A tester who did not write it revoked two grants in nine spellings each. Every other case of letters was refused or took the grant away. A name with
an extra space or a doubled prefix is somebody else's, so its REVOKE says "done" and takes nothing. Views with a quote, a dot, an apostrophe or other letters in their names had the latest history.
