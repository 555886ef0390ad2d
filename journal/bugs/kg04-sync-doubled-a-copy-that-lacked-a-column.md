# KG04: `sync --merge-schema` doubles a copy that lacks a column

**Found by.** A model tester of the fix of [KD04](kd04-a-first-sync-looked-for-missing-columns.md).

**How it showed.** A synced table was replaced by a copy of itself with one column left out, or renamed. The next `sync --merge-schema` loaded every file again and exited 0, so each row counted twice. A copy with all the columns is refused. Without the flag, the refusal advises giving it. The last release does the same.

**Promise.** `sync` loads each file once, and a copy needs one `load --replace` first (docs/loading.md).

**Cause.** `require_unseen_rows` in crates/ballpark/src/client/load/sync.rs compares every column of the files, and takes a search that fails for one that found nothing. It could compare the columns that the table has.

**Fix.** With [KH04](kh04-sync-took-a-failed-search-for-no-rows.md).

**Test.** `KG04` in tests/defects/test_core_under_strain.py.
