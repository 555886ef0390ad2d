# No row expired while a feed of deletions ran

**How it showed.** With some 30 DELETEs a second among a table's newest rows, a retention deleted nothing in 40 s, and logged nothing.

**Found by.** Reading what a retention checks at its commit, and then trying it.

**Cause.** Age counts back from the newest row, which must still be there at the commit. That was checked by the versions of all the masked segments that might hold it. Any deletion in one of them gave the attempt up.

**Fix.** The rows of the newest day are counted, segment by segment, with the same kind of search as the correction's own. The commit needs only one segment that has more live rows than it had of other days.
A writer who loses even that looks again and takes its turn, like any other.

**Cost.** When there are rows to delete, the time column of the newest day's segments is read once more.

**Test.** `test_old_rows_expire_while_some_of_the_newest_are_being_deleted` in `tests/defects/test_corrections_in_company.py`.
