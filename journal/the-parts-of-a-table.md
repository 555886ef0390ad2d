# What taking back does with each part of a table

## The problem

Versions, deleted keys, retentions and load ids were built one after another, and each kept a part of a table in its own way. Nobody had decided what a `RESTORE` does with them all.
Model testers found where two met: [a retention](bugs/a-restore-revived-a-retention.md), [its count](bugs/a-restore-kept-the-count.md), and [ids](bugs/ids-and-restores.md).

## The decision

[The manual](../docs/versions.md#restoring) has the table. It follows from three kinds of part.

| Kind | Parts | A restore |
|---|---|---|
| What loads made | Rows, columns, the key, deleted keys, the record of `sync`, the retention's count | Brings back the version's |
| What somebody set | The retention, the owner, grants | Leaves what the name has |
| What clients rely on | Ids | Only adds to them |

`past/state.rs` takes `Table` and `Snapshot` apart with no `..`, and the history does the same with what outlives the versions. So a new field does not compile until it is decided.
tests/defects/test_table_state.py holds real clusters to the table by seeded histories. The catalog's `tests/ids.rs` does so for ids, across restarts from any checkpoint.

## Options that lost

All were argued from the code, and not built.

| Question | Option | Why it lost |
|---|---|---|
| The count | Begin it anew at each restore | It needs no storage, and stays as the rule for older versions. But a gap is held even after the rows before it are deleted, and that would be forgotten. |
| | The count when the version *ended* | A mistaken `newest_day` makes no version, so the count that caused the loss would come back. |
| Ids | Mark each receipt at a restore | A checkpoint has today's receipts, less those of later loads, and the entries after it are replayed on those. A mark that can be taken off again does not survive that. |
| | Keep the receipts in each snapshot | That is exact, but each load would copy a path of the map for as long as the history lasts. |
| | Free the ids of what was taken out | A late retry of the very mistake would apply again. |
| | Keep ids across `CREATE OR REPLACE` | The manual says that it frees them, and a job may replace its table and load it under a fixed id. |

So the catalog keeps facts that are only added: where a table's descent was cut, and which receipts were undone or inherited. Whether a load is in is worked out when its id is asked for.

## What is not told apart

A load counts as taken out only if a restore passed over it, or its table was emptied. One whose rows a `DELETE` or a `--replace-where` happened to match is still acknowledged as a plain repeat, since rows do not say which load brought them.
