# An Iceberg folder whose metadata had been renamed loaded an older commit

**How it showed.** With the newest file called `current.metadata.json`, the load succeeded without the last commit's rows.

**Found by.** A tester of [the last fix](iceberg-metadata-with-another-name.md).

**Cause.** Only names decided which file was current.

**Fix.** What the files say must agree. The folder is refused if a file with an unusual name is later than the one with the highest number, if the one with the
next highest or the lowest descends from it, or if `version-hint.text` names a higher one. A commit that Hadoop's catalog abandoned is still passed over, if the hint bears that out.

**Test.** `test_L08_older_iceberg_metadata_*` in tests/defects/test_lake.py.

**Cost.** That refusal, and reading the hint, one more file, and those with unusual names. A file that no longer ends like metadata counts as deleted.

**Who tried to break it.** A tester who did not write it loaded 21 folders before and after, among them a rollback, expired snapshots, a cut log, copies and a skewed
clock. Two that had given an older commit are refused, and none was wrong. Three that had been right are refused too: one with a hint that is too high, one whose
last file but one is damaged, and one whose renamed commit had changed only a property.
