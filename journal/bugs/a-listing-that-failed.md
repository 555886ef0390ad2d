# A failed listing made plain files of a table

**How it showed.** One broken reply from an object store let a folder or pattern that covers a Delta table load its files, with the rows that it had deleted.

**Found by.** An engineer who compared loads with what the files' own readers give.

**Cause.** Any error in looking for a table's log was taken for no log, though only a lack of rights was meant. A log that the first listing had shown was not believed.

**Fix.** A store that fails ends the load with an error worth retrying, also where Iceberg's metadata is sought. A log that was seen counts.

**Test.** `test_a_listing_that_fails_` in tests/defects/test_lake.py.

**Cost.** A load of plain files can fail for a listing of the folders above them.

**A log that may not be listed.** Such a user still loaded a file of the table by its name. Now the log is then sought by the files that it usually has, and a file under `data` that is named as Iceberg's are is refused
if the `metadata` beside that is closed. That costs such a user three requests for each folder, and `--format` for a plain copy with such a name and place. `test_a_user_who_may_list_nothing_*` tests it.

**What is left.** A user who may not read the log either can still load a file of a Delta or Hudi table, or one that Iceberg keeps outside `data`. A store refuses them alike whether there is a log or not, and their plain files must
load. That case of the test is expected to fail.

**Who tried to break it.** A second engineer, who did not write it, answered the listings of a log with 400, 401, 403, 404, nothing, and pages that are no listing. No folder or pattern
loaded a Delta table's files. A file named alone did after 401, 403 and such a page. But a plain file, which loaded before, was refused for good if a `metadata` above it had a key with `//`,
`/./` or a tab.
A listing with a key that cannot be named was then made to count as one that is closed. But such a key in an Iceberg table's `metadata` let its deleted rows load, so that was undone, and
[mended otherwise](an-odd-key-failed-a-listing.md). The store of `test_a_load_takes_nothing_from_where_*` answered a listing with a CSV file, which now fails the load. It answers with an empty listing instead.

A second engineer, who did not write it, had found that, with six odd keys in and beside an Iceberg and a Delta table. Two of them let deleted rows load. The same engineer read the changed test, whose checks are as they were.

A third engineer, who wrote no fix, ran those six and the two plain tables again at `ee0e3bf`. All eight loads were refused, so no deleted row was loaded.
The changed test's old store was wrong, since no store answers a listing with a file's rows, and at `ee0e3bf` it fails the first load, before any redirect. The new one passes there, and fails at `255d56e`, which follows the redirect.
