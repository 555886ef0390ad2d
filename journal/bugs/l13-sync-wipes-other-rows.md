# L13: the first `sync --follow-deletions` deleted rows from elsewhere

**How it showed.** A table had a backfill from another folder. `sync` took that file for deleted, advised the flag, and with the flag replaced all the rows.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Every file that the table had ever had was expected in this one source.

**Fix.** A file that lies outside the source, or that a pattern does not match and that is intact, is not taken for deleted. `sync` refuses with `other_source` and changes nothing. It does not just pass over such files, since the source may be the same folder under another name, which would load every row twice.

**Test.** `test_L13_*` in `tests/defects`.

**Cost.** `--follow-deletions` no longer moves a table to another source. `load --replace` does.

**Who tried to break it.** A second engineer, who did not write it, put backfills in a hidden folder of the source, and beside and below a pattern. [They were deleted](sync-wipes-a-backfill-nearby.md).
