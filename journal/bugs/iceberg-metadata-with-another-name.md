# An Iceberg table was still loaded as it once was, in two odd layouts

**How it showed.** The load succeeded, and lacked the last commit's rows, when the newest metadata was called `00002-abcdef.metadata.json`, or when an older
one was copied to `metadata/old/metadata/v99.metadata.json`. Both were made by hand. No writer was seen to leave either.

**Found by.** A tester of [the last fix](iceberg-metadata-that-is-not-current.md).

**Cause.** A file whose name had neither usual form was passed over, though it might be newer. And any folder that was called `metadata` counted as the table's own.

**Fix.** Only the topmost files count. If one of another form bears the next commit's number, the folder is refused, and the user names the file.

**Test.** `test_L08_older_iceberg_metadata_*` in tests/defects/test_lake.py.

**Cost.** That refusal.

**Who tried to break it.** A tester who did not write it tried eight layouts. The two above are now refused and right, and older copies called `v+9` or `00002-copy-of-older`
are passed over. The older commit is still loaded if the newest metadata is renamed by hand to `2`, `current` or, skipping a number, `00003-abcdef`.

Those [are mended too](iceberg-metadata-renamed-by-hand.md).
