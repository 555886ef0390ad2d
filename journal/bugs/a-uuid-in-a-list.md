# A UUID in a list lost its dashes, and other bytes became one untold

**How it showed.** A Parquet UUID in a list or a map was 32 bare digits, and so equalled none in a column. And 16 fixed bytes that were no UUID were stored as one, with no remark.

**Found by.** A tester of the clients.

**Cause.** Inside JSON it was left to Arrow's encoder. Many writers do not mark a UUID, so it is known by its width alone.

**Fix.** It is written alike in both places. A load says of each column of 16 fixed bytes that it writes them as a UUID, unless an Iceberg table declares it to be one.

**Test.** `test_a_uuid_is_the_same_text_*` and `test_a_load_says_that_it_takes_sixteen_bytes_*` in tests/defects/test_lake.py.

**Cost.** Lists that an earlier release loaded keep their bare digits until they are loaded again, and a repeat of such a load under its id is refused for having other rows.

**Who tried to break it.** A tester who did not write it loaded UUIDs in lists, structs, a map's values and Iceberg tables, with NULLs, and each had its dashes. A Parquet file whose 16 bytes are categorical is refused as damaged, as it was before.
