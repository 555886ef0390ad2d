# JDBC outside UTC took an instant for a local time

*This was the growth work's fix. [The merge](../one-engine.md) kept [main's](a-sessions-zone-was-ignored.md), and `ALTER COLUMN .. TYPE` from this one.*

**Cause.** Plans and tables have one type of timestamp. Instants were found [in the text of the outermost select list](repeatable-read-was-refused.md), so any that came through a table, a view, a subquery, a `CASE` or a `UNION` was sent with no zone.

| Option | Outcome |
|---|---|
| Refuse such a client every timestamp that is not cast | Sound, and it ends `SELECT *` in every JDBC tool outside UTC. |
| Send every timestamp with a zone | Local times are then wrong by as much. |
| A second type in plans | Every coercion, kernel and client would change. |
| **Mark stored columns, and follow instants through the plan as it was written** | Chosen: `sql/instants.rs`. The mark is a logical type, so no format changes. |

It costs such a client one more planning, with no optimiser, for a query whose answer has timestamps. A query around the bounds of a subquery has no single plan, so it is refused to such a client if its answer has timestamps.

A series is a list until it is unnested, and the trail ended at any value that was no timestamp. The times of `query_history` had no mark either.

**Columns of earlier releases** have no mark, and their stored bytes are the same whether they came with a zone or not.

| Option | Outcome |
|---|---|
| Take them for local times | Those that came with a zone are hours off, with no word. |
| Mark every new local time too | It would change the schema of every table and load, to tell apart a few old ones. |
| Mark old columns as old entries are decoded | Seven kinds of entry carry a definition, and the rules compare them. |
| **Remember the last version in an old format** | Chosen. An unmarked column of a table from before it is in doubt, and is refused to such a client until it is cast, or `ALTER COLUMN .. TYPE` declares it. A copy and a backup keep the doubt. |

It costs such clients every old timestamp until an admin has declared it, the sound ones too.

**`setTimestamp`** sends a text with an offset and no type. It takes the kind of what it is compared with or stored in, as in PostgreSQL, for one more planning at each bind.
It was first read so from every client. But only JDBC adds an offset unasked, so the others are still refused.
The driver may send back the type that it was told for a parameter, so it is told `timestamptz` beside an instant. Told `timestamp`, it would have had its offset dropped.

**Tests.** Those with `jdbc` in their names, in `tests/defects/test_time_zones.py`.
