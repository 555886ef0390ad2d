# J10: a projection outlived its key

**How it showed.** After a key was dropped and added with another type, its projection failed to build for ever, and its table was never again compacted or split.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A projection's columns were checked by name alone, and segments that one has yet to take in are never merged.

**Fix.** A correction that changes the type of a column by which a projection is joined, sharded or clustered drops the projection, as if the column had gone.
A change from one integer to another only has it built again.

**Test.** `test_J10_*` in `tests/defects/test_joins.py`.

**Cost.** No format changes. A log with such a correction is now read as having dropped the projection. One that is stuck in an old checkpoint must be dropped by hand.

**Who tried to break it.** A second engineer, who did not write it, made the key a date and a decimal, renamed a text into its place, replaced its table, and changed the type of a column that is no key. Each projection was dropped or built again.
