# A resend over plain HTTP went in twice after a renaming

**How it showed.** A client that sent none of `table_id`, `since` and `id_is_random` repeated a load after its table was renamed, and made a second table.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [Such a load](a-resent-load-after-a-renaming.md) cannot be told from one that is meant for a new table of the old name.

**Fix.** It is refused, and told where its rows are, for as long as the first is in the history.

**Test.** `test_a_load_that_says_nothing_of_its_table_` in tests/defects/test_writes.py.

**Cost.** Such a client needs another id, or `since`, to fill a new table in the old one's place.

**Who tried to break it.** A tester who did not write it resent a load after two renamings, after a new table took the old name, and after a restart, and was refused.
After a renaming there and back it was acknowledged as a repeat. The rows were in once each time.
