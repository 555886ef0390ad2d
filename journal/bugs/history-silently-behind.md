# The history lacked its latest rows, and did not say so

**How it showed.** On a busy machine a query of `query_history` lacked the last three seconds. A query of a view of it lacked up to ten minutes.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** A reader waits a second for the coordinators to add their rows, and went on in silence. They were asked only if the SQL had the table's own name.

**Fix.** They are asked for a view of it too. If one has not answered in time, the answer has a notice, in HTTP's updates, PostgreSQL's notices and Flight's metadata. Waiting longer would
hold back the first line, and for a coordinator that is down no wait is enough.

**Test.** `test_a_reader_of_the_history_finds_*` in `tests/defects/test_sharing.py`.

**Cost.** Each view's SQL is parsed once more on each coordinator.

**Who tried to break it.** A third engineer, who did not write it, read the history through views, and with a coordinator paused, by HTTP, a PostgreSQL query, COPY and a cursor. Those had the rows or the notice, but for [a view with a quote in its name](names-spelt-otherwise.md), which is fixed. A CREATE TABLE AS of it over PostgreSQL had no notice. Flight was not tried.
