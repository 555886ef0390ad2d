# Deleted keys came apart from their table

Found by model testers of the writes, of clients' records, of the operator's tools and of the clients. [The design](../deleted-keys-belong-to-their-table.md) has the options.

| How it showed | Cause | Fix |
|---|---|---|
| JW04, JK08, JW15, JO22, N02: an undo that was refused or killed had taken the rows out, and left the keys barred. | The deleted keys were undone in a second commit. | Both are worked out first, and are one entry. |
| JW03, JO02, JP04, JK02: a `RESTORE` forgot a deletion that had met no row. | Such a load made no version of its table. | Any change of the deleted keys makes one. |
| JW08, JC08: `DELETE` with no `WHERE` dropped them. | That went by the lack of a condition. | Only `TRUNCATE` and a whole replacement do. |
| JO11: a restore that was given up left them to the next table of that name, which dropped rows. | They were restored first, and found by name. | They are staged for the one load that restores their owner. Nothing else may take the name. |
| JC17: they took a private table to seven times its quota. | Only the owner's write was counted. | The whole entry is. |
| N40: a refused upsert left an empty table, or empty deleted keys. | Each was made in an entry of its own. | Both are made in the load's. |

Reading found one more: the undo of a `TRUNCATE` brought back the deleted keys of a load that had been undone meanwhile. It is refused.

**Tests.** Those of these ids, and tests/defects/test_deleted_keys.py, which also holds random feeds with undos to a model.

**Cost.** Catalog format 19 has a new part. An upsert that makes its table, or its first deleted key, reserves an id in an entry that changes nothing, so it commits as often as before.
An earlier release's `restore` command cannot restore deleted keys. A version that an earlier release made still has the deleted keys from when it was made.
