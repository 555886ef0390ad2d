# An undo lost what had come later

Found by model testers of the writes, of clients' records and of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| JW01, JK01: a load with wrong, high versions was undone, and the later changes that it had kept out were gone. | A change that was passed over left no trace. | Its key [is recorded](../deleted-keys-belong-to-their-table.md#changes-that-were-passed-over), for `ON CONFLICT` too. The undo is refused if the load's rows or deleted keys have one. |
| JW05, KB02: after an undo, `sync` called a short table in step for good. | A later load that follows by key names all the source's files, and brings only a difference. | The undo is refused after such a load. |
| JW10: an undo dropped a primary key that was added while it ran. | It stored the definition that it had begun with, and a new key leaves the table's mark as it is. | The catalog turns it back if the definition has changed, and it begins again. |

An undo is also turned back by any write that lands while it is at work, even one that changes no row. Each refusal names `RESTORE`.

**Tests.** Those of these ids, and tests/defects/test_deleted_keys.py.

**Cost.** Catalog format 19 has a new part. An upsert that passes over all its rows commits an entry, where it committed none, while its table has a load that can be undone.
Some undos that would have been right are refused: the change that was passed over may have been older than the replaced row too.
