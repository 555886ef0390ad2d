# D23: the history stopped once its columns were altered

**How it showed.** After ALTER TABLE on `query_history`, nothing more was added to it.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The coordinators loaded a fixed list of columns.

**Fix.** They load the table's columns, by name, with NULL in any others. A statement that would leave that name without the
recorded columns, or make it a view, is refused.

**Test.** `test_D23_*` in `tests/defects/test_durability.py` and `test_sharing.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried renames onto it, other types, a retention, a DELETE, and making it anew. [A load](d23-history-made-by-a-load.md) broke it, and is fixed.
