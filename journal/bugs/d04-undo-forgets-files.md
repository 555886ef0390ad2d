# D04 = L03: `sync` doubled a table after a replacement was undone

**How it showed.** `undo` brought the old rows back, but not the record of their files, so the next `sync` loaded them again.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A correction could only forget files. It also forgot a file that a later load had brought too.

**Fix.** A correction can give files back. An undo works out the record of each file that the load touched from the loads in history that still stand.

**Test.** `test_D04_*` and `test_L03_*` in `tests/defects`.

**Cost.** The catalog's format is 14, with a new kind of entry for corrections. Records of format 13 are still read, but the release that wrote them cannot read the new ones.

**Who tried to break it.** A second engineer, who did not write it, started a cluster that the release before had written, with corrections, an undo, a sync, views, grants and a projection. Its answers were DuckDB's, and `sync` loaded nothing twice. `a_catalog_of_format_13_is_read_and_can_be_added_to` now reads such a catalog.
