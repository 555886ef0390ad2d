# What a PostgreSQL session kept, and what it did not

**Found by.** Model testers of the clients, and of the records against the promises.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| RA06, CA20 | After ROLLBACK TO, SHOW said READ COMMITTED, and no later load was seen. | The level went back, and its snapshot stayed. | A level cannot be set under a savepoint, as in PostgreSQL. |
| RA15, CA08 | In REPEATABLE READ, `query_history` lacked up to ten minutes, with no notice. | The snapshot was taken before the rows were gathered. | They are gathered first. If a later query is the first to read them, it has a notice. |
| CA19 | `now()` moved in REPEATABLE READ. | Each statement read the clock. | The time is taken with the snapshot. In READ COMMITTED each statement has its own of both. |
| CA43 | `ALTER USER .. SET until` made estimates of an open transaction's answers. | Each statement looked the setting up. | A connection does that as it begins. |
| CA07 | A second cursor of one name took the first one's place. | Names were not checked. | Refused, for statements too. A transaction's end, ROLLBACK TO and CLOSE ALL free the names. |
| CA45 | `ORDER BY $1` sorted by a column over HTTP, and not at all by the other ways in. | Only HTTP binds plain digits, which are a column's place. | Each binds a whole number so there. |
| CA14, CA15, CA16 | A notice was lost under `until`, with CSV, and beside a count of rows. | Each wrote only its own remark. | Each passes the statement's on. |
| CA23 | A query that was forbidden when it was described had no address in the history. | Each place had to add that. | The caller carries it, over HTTP and PostgreSQL. Flight SQL's descriptions lack it yet. |
| CA46 | Under TLS, each cancel was reported as failed. | Its connection was dropped, not closed. | It is closed. |
| CB11 | `CREATE TABLE "plan 2025 q1"` counted 2025 rows. | Any last word but one was taken for a count. | Only the forms that have a count are read. |
| CB16 | A batch ran on for seconds after its client had gone. | The wait for a heartbeat began again with each statement. | It runs on. |

**Test.** tests/defects/test_sessions.py.

**Cost.** A user's new `until` and `confidence` reach a pool's connections only as those are renewed.
