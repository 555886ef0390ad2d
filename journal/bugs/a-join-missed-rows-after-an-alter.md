# After ADD or DROP COLUMN, a MERGE could never land

**How it showed.** `MERGE`, `UPDATE .. FROM`, `DELETE .. USING` and an `UPDATE` of the shard key ran a hundred times and failed with "its rows kept changing", with no other writer.

**Found by.** The [random histories](../checks/corrections-against-a-model.md), within their first four seeds.

**Cause.** A segment that is read through a [map of columns](../column-maps.md) has another id than its file. The search that checks whether a join's rows are still there looked its places up by that id, and so found none.

**Fix.** It goes by the file's id. Every other use of a segment's id on a worker was read, and none names a segment to the catalog.

**A sibling.** A statement that was under way when a column was added failed with `table_changed`, which stopped a feed of SQL. It is planned again and run again, within the same timeout.
After a `DROP` or a `RENAME` it still fails, since its names may then mean other columns.

**Test.** `test_a_join_finds_its_rows_*` and `test_a_feed_of_statements_*` in `tests/defects/test_corrections_in_company.py`.
