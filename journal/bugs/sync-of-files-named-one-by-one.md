# `sync --follow-deletions` of named files deleted a removed neighbour's rows

**How it showed.** A backfill was loaded and its file removed. A sync of other files in that folder, named one by one, deleted its rows.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** [It could not be told](sync-wipes-a-backfill-nearby.md) from a file of a pattern that the shell had expanded, and was taken for one.

**Fix.** It is refused, with the advice to put the pattern in quotes.

**Test.** `test_L13_a_file_near_the_source_` in tests/defects/test_writes.py. `test_L13_a_pattern_follows_only_its_own_files` asked for the guess. It now asks that nothing be deleted until the pattern is given whole.

**Cost.** Deletions are not followed through a pattern that the shell expands.

**Who tried to break it.** A tester who did not write it named one file, two, a file with a folder, and a file with a pattern that also matches it. Each was refused, and the backfill stayed.
