# A resume token read a view that had been dropped

**How it showed.** A reader resumed a query after DROP VIEW, or after its table had been renamed and then closed.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The old snapshot's names were checked against the latest grants, and those names had none.

**Fix.** A view of something closed must be the same in the latest snapshot, and a table is checked under its latest name
too.

**Test.** `test_a_resume_token_does_not_read_what_has_been_taken_back` in `tests/defects/test_sharing.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, resumed after an inner view was narrowed, after a view or a table was closed and dropped, and after a name was used again, and was refused. **A table that was renamed, closed and dropped [was read](resume-reads-a-renamed-and-dropped-table.md).**
