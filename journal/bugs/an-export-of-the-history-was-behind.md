# An export of the history lacked its last ten minutes

**How it showed.** `ballpark export query_history` and a backup lacked the rows that the coordinators had yet to load. An export by SQL lacked those of a coordinator that was down, and did not say so.

**Found by.** The check of the promises.

**Cause.** Only queries [asked the coordinators for their rows](history-silently-behind.md), and an export had no place for a notice.

**Fix.** An export asks them, and warns if one has not answered. A backup asks them if the table exists. It does not make it, since a cluster that has one keeps it in place of any that is restored.

**Test.** `test_an_export_of_the_history_*` in tests/defects/test_sharing.py.

**Cost.** Either can take a second longer. An export's reply may have the header `ballpark-notice`.

**Who tried to break it.** A second engineer, who did not write it, reran the case, and made backups with a coordinator paused, a worker paused and two of three workers dead: each ended within 2 s. With the coordinator paused an export warned that rows may be lacking, and a backup did not.
