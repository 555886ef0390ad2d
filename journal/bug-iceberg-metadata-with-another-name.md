# An Iceberg table is still loaded as it once was, in two odd layouts (open)

**How it showed.** The load succeeded, and lacked the last commit's rows, when the newest metadata was called `00002-abcdef.metadata.json`, or when an older
one was copied to `metadata/old/metadata/v99.metadata.json`. Both were made by hand. No writer was seen to leave either.

**Found by.** A tester of [the last fix](bug-iceberg-metadata-that-is-not-current.md).

**Cause.** A file whose name has neither usual form is passed over, though it may be newer. And any folder that is called `metadata` counts as the table's own.

**Fix.** None yet. A file that is passed over could be read, and the folder refused if that one's `metadata-log` has the chosen file.

**Test.** `test_L08_older_iceberg_metadata_*` in tests/defects/test_lake.py is expected to fail.
