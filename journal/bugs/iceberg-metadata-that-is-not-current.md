# An Iceberg table was loaded as it once was

**How it showed.** It was if its newest metadata ended in `.metadata.json.gz`, or if a copy such as `v99.backup.metadata.json` or `old/v99.metadata.json` lay beside it.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [A name](l08-which-iceberg-metadata.md) was read only up to its first dot, in any folder, and that ending was unknown.

**Fix.** The whole name must be one that a commit gives, in the `metadata` folder itself. Both compressed forms are read.

**Test.** `test_L08_a_copy_of_iceberg_metadata_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it laid four more kinds of copy beside the metadata, which were passed over. But `v+99.metadata.json` was taken for
the newest, and [two more layouts](iceberg-metadata-with-another-name.md) loaded an older commit.
