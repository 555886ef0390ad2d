# A failed listing made plain files of a table

**How it showed.** One broken reply from an object store let a folder or pattern that covers a Delta table load its files, with the rows that it had deleted.

**Found by.** An engineer who compared loads with what the files' own readers give.

**Cause.** Any error in looking for a table's log was taken for no log, though only a lack of rights was meant. A log that the first listing had shown was not believed.

**Fix.** A store that fails ends the load with an error worth retrying, also where Iceberg's metadata is sought. A log that was seen counts.

**Test.** `test_a_listing_that_fails_` in tests/defects/test_lake.py.

**Cost.** A load of plain files can fail for a listing of the folders above them.

**What is left.** A user who may not list a table's log can still load a file of it by its name, since nothing that they may see says whose it is.

**Who tried to break it.** A second engineer, who did not write it, answered the listings of a log with 400, 401, 403, 404, nothing, and pages that are no listing. No folder or pattern
loaded a Delta table's files. A file named alone did after 401, 403 and such a page. But a plain file, which loaded before, was refused for good if a `metadata` above it had a key with `//`,
`/./` or a tab.
A listing with a key that cannot be named was then made to count as one that is closed. But such a key in an Iceberg table's `metadata` let its deleted rows load, so that was undone, and
`test_an_odd_key_elsewhere_*` is expected to fail. The store of `test_a_load_takes_nothing_from_where_*` answered a listing with a CSV file, which now fails the load. It answers with an empty listing instead.

A second engineer, who did not write it, had found that, with six odd keys in and beside an Iceberg and a Delta table. Two of them let deleted rows load. The same engineer read the changed test, whose checks are as they were.

A third engineer, who wrote no fix, ran those six and the two plain tables again at `ee0e3bf`. All eight loads were refused, so no deleted row was loaded.
The changed test's old store was wrong, since no store answers a listing with a file's rows, and at `ee0e3bf` it fails the first load, before any redirect. The new one passes there, and fails at `255d56e`, which follows the redirect.
