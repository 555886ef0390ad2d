# L25: Delta columns that are mapped by name were read by id

**How it showed.** Files that came with ids of their own loaded into the wrong columns.

**Cause.** The id was preferred in both modes.

**Fix.** It counts only under mapping by id.

**Test.** `test_L25_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** Nobody yet.
