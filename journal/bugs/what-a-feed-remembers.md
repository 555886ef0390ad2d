# A feed by key left its table unlike its source

Three causes. Their tests are in `tests/defects/test_keyed_feeds.py`.

**A table remembered its files through a `TRUNCATE`,** so `sync` called an empty table in step. `TRUNCATE` forgets them in its own entry, and runs again if the list has changed since it looked.
A `DELETE` with no condition does not: programs use it to drop rows that must not come back. Receipts stay, or a slow retry of an earlier load would fill the table.

**An undone `--replace` did not bring back the tombstones.**

| Option | Outcome |
|---|---|
| Upsert the old tombstones before the undo | If the undo then fails, they hide the rows of a source whose versions have begun again. |
| Upsert them after it | A crash between the two loses them, and the undo cannot be repeated. |
| Empty their table, and not drop it | It would go on refusing a load by another version column. |
| **Put their segments in the undo's entry** | Chosen. The table gets its old id, so the history still has its loads and those can be undone in turn. |

The history did not list a dropped table of tombstones among its departed files, so the sweep would have taken them after a minute.
A load that came meanwhile went by the lack of tombstones. If it has deleted keys, or has brought back a deleted row, the undo is refused until that load is undone.

**A deletion of Debezium's with a placeholder for its version counted as late.**

| Option | Outcome |
|---|---|
| Delete the row whatever its version | A deletion that is delivered twice would take the row that was made again since, and the tombstone has no true version. |
| Refuse every deletion at version 0 | Counters begin at 0 or 1, so sound feeds would stop. |
| Refuse one at 0, 1 or 1970 that is older than its row | Built first. A column whose default is 100 still lost its deletions. |
| Go by the default in the record's schema | Records often have none. |
| **Refuse every deletion that is older than its row** | Chosen. No record says whether its old row is whole, so `--whole-deletions` does. |

Debezium keeps each key's order, so a true late deletion is rare. A stretch of records that is delivered again passes, if it goes on to the change that made the row again.
