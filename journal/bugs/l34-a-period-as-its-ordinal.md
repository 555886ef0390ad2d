# L34: a pandas period was stored as its ordinal

**How it showed.** January 2026 became 672.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** An extension type was taken for its storage.

**Fix.** An extension type that is stored as numbers is refused, from a client or in a file. An index that shares a column's name,
and was dropped, is refused if the two differ.

**Test.** `test_L34_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, put a period in an index, in a list, and under `--type`. The
last two were stored as 672 (bug-narrow-columns-changed-values.md).
