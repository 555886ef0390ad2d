# JW06, JW07, KA04, KA05: a statement that was sent again ignored its id, or was refused under it

Also JC03, JC04, JK03 and JK04.

**Found by.** Model testers of the writes, of the clients, of a record of requests and of the core.

**How it showed.** Under one `statement_id`, `CREATE OR REPLACE TABLE .. AS` raised every fee twice, and `DROP TABLE` dropped a new table of that name. An `INSERT` with `now()` was refused as
`load_id_reused`, with advice that doubled it. A statement that had taken effect failed for good after a renaming, or a drop of its source. Another `INSERT` with the same rows was acknowledged.

**Cause.** An id was only a load id. So it was looked at after planning and after the `SELECT`, and only by the kinds of change that have a receipt. An `INSERT` was known by its rows.

**Fix.** The entry of any statement with an id begins with a record of the id, the user, the text and the reply (`catalog/statements`). [The one way to commit](../one-way-to-commit.md) adds it, so no kind can forget.
It is looked up before planning, and again after any failure, since the same statement may be running twice. One that finds nothing to do commits only the record. An `INSERT` is known by its text.

| Option | Why not |
|---|---|
| Refuse an id on what has no receipt | A client that gives every statement an id would break, and could never retry a `DROP`. |
| Search all tables' receipts for the text | It finds another user's private table, has no reply to give, and does nothing for a `DROP`. |
| Keep every id for good | Each table has its own ids, so a script that drops, creates and fills a table would silently fill nothing. |

**Test.** tests/defects/test_statement_ids.py, and those of these ids.

**Cost.** About 150 bytes of each coordinator's memory for each statement with an id: while its table lasts for a change of rows, and otherwise for good. A new kind of entry and a part of the checkpoint, in format 19.

**KF01.** A model tester of this fix found that a backup had no such records, so a restored cluster ran a `DROP` again. A backup now lists them, in a field that earlier releases ignore (`test_KF01_*`).
A change of rows has only its receipt there, so in a restored cluster its repeat is planned first.

**KF03.** The same tester had a reader fill the catalog with the replies to `DROP TABLE IF EXISTS` of huge names. Such a reply is now cut to 300 characters, and counts against the reader's allowance (`test_KF03_*`).
