# KE06: the table `public.orders` was not restored beside `orders`

**Found by.** A model tester of the fixes to grants, names and backups.

**How it showed.** A table whose own name is `public.orders` was dropped. Its restore failed with "already exists", since there was a table `orders`. The last release restores it.

**Promise.** A table is restored if none of that name exists (docs/backups.md).

**Cause.** `restore_from` in crates/ballpark/src/client/backup/restore.rs asks for the stored name's schema, and the server reads that as a user's spelling.

**Fix.** With [what the first fixes of rights missed](what-the-first-fixes-of-rights-missed.md).

**Test.** `KE06` in tests/defects/test_dotted_names.py.
