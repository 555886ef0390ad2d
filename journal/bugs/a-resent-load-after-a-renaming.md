# A load that was sent again after its table was renamed went in twice

**How it showed.** The reply to a load was lost, the table was renamed, and the next attempt made a table under the old name. That was so for a load that created its table under an id of the user's, for a restore, and for every load from Python. A slow first attempt did the same, after a renaming or a drop.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A load id counts within one table, and [these loads had no table's id](d16-table-by-name.md) to carry.

**Fix.** A client says at which version it began. A table that has had the id since then, under that name, is the load's own. The Python client now sends that, or says that its id is random. The catalog also refuses an attempt whose load has gone in since it began, to a table that no longer has the name.

**Test.** `test_D16_*` in `tests/defects/test_writes.py`.

**Cost.** A load over HTTP takes an optional `since`, and `/sources` gives `snapshot`. One more request for each table of a restore, and for a load from Python with an id.

**Who tried to break it.** A second engineer, who did not write it, lost the reply to eight kinds of load, and then renamed the table twice, renamed a column, and made another table of the old name. Each counted once, with
[the fix for columns](a-repeat-after-altered-columns.md). [A bare request](a-bare-resend-after-a-renaming.md) went in twice.
