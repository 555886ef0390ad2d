# D23: a load could make a history of other columns

**How it showed.** An admin loaded a file into `query_history` while there was none. All later entries became rows of NULLs.

**Found by.** The engineer who tried to break [an earlier fix](d23-history-after-alter.md).

**Cause.** Only statements were checked.

**Fix.** So is a load that creates the table.

**Test.** `test_D23_no_load_*` in `tests/defects/test_sharing.py`.

**Cost.** None.

**Who tried to break it.** A third engineer, who did not write it, staged and published rows of other columns under that name, as an admin and as a loader. All were refused, and the history kept its rows.
