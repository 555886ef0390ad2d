# A resume token read a table that had been renamed, closed and dropped

**How it showed.** After those three statements, a reader resumed an earlier query and got the table's rows.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A table [is checked under its latest name](resume-reads-dropped-view.md), and a dropped one has none.

**Fix.** It may have had any name that has not had one table all along. If one of those is closed to the reader, the resume is refused.

**Test.** `test_a_resume_token_does_not_read_what_has_been_taken_back` in tests/defects/test_sharing.py.

**Cost.** A reader to whom some view or unused name is closed cannot resume a query of any table that has been dropped since.

**Who tried to break it.** A tester who did not write it renamed the table twice, closed it under the middle name, dropped it and used that name again; and
closed all tables after a drop. Both resumes were refused.
