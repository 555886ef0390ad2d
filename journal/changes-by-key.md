# Changes by key, with no index and no lock

## The problem

A table could only be appended to, or corrected by a condition on one row's own columns. A feed of changes had to be an admin, had to
spell each change as a DELETE and an INSERT, and could not tell an old change from a new one. Nothing kept a key unique.

## Where a primary key is kept

| Option | Why, or why not |
|---|---|
| A field of the table's definition | The catalog is postcard, so a new field changes the encoding of five kinds of entry, of checkpoints and of backups. |
| **A mark in each key column's metadata** | Chosen. It follows a renamed column, a staging table and a backup with no new format. A load already fails if its table's schema has changed, which fences `ADD PRIMARY KEY` too. |

## How it is enforced

| Option | Why, or why not |
|---|---|
| An index of keys on the workers, as StarRocks and Pinot keep | Not built. It is state that must be replicated, rebuilt after a wiped disk, and split when the partitions grow. Segments are sorted by the hash of the shard key, so they are an index already. |
| A lock for each table | Not built. A paused coordinator would hold up every writer, or lose the lock and still commit. |
| **Compare, and let the catalog refuse if rows have come since** | Chosen. The loser looks only at the new segments. The rule is in the catalog, so a way in that forgot to compare is refused. |

A few keys are sought. A large load is compared by two exact queries over its uncommitted segments, so that its keys need not fit in the coordinator.
That also serves a table whose shard key is not in its primary key, where equal keys need not share a partition.

## One form for the statements

MERGE, UPDATE .. FROM, DELETE .. USING and subqueries are one SELECT over the table with two more columns, its segment and its row. One query for each WHEN
would have given simpler plans, but would read the source several times, and `ROW_NUMBER()` over ties could then give each clause another row.

ON CONFLICT does not take that form. An exact query opens every piece of the table, where a search goes to one partition.

## Versions and deletes

Comparing a change's version with its row's is not enough: once the row is deleted, an older insert finds nothing and brings it back.

| Option | Why, or why not |
|---|---|
| Let the masked row stand as the tombstone | Compaction drops it, and a key that was deleted before it ever came has none. |
| One highest deleted version for the table | It cannot tell a late new key from a resurrected one, so it would refuse good loads from a partitioned topic. |
| **A second table of keys and versions** | Chosen. It is copied, repaired and backed up like any rows. Its entry goes in first, and a load commits only if neither table has gained one of its keys. |

Debezium's records have no version by default. A snapshot's rows carry the log's position when it began, and a transaction that commits later can have written
at a lower one, so ordering by `source.lsn` could drop a true change. The order of the records is safe.

## What it costs

`tests/bench_feed.py`, with 3 workers and 2 coordinators on 3 cores of a host at a load average of 85 to 150. Ballpark's own crates were built at
`opt-level = 1`. The table has five narrow columns. Each line is one run, and each feed's table equalled DuckDB's account of its changes.

| Rows | One row by INSERT | By ON CONFLICT | By MERGE, before it sought |
|---|---|---|---|
| 10 million | 30 ms | 30 ms | |
| 50 million | 32 ms, worst 44 | 35 ms, worst 44 | 143 ms, 311 core-ms |
| 50 million, again | 35 ms, worst 203 | 41 ms, worst 183 | 144 ms, 262 core-ms |
| 100 million | 37 ms, worst 52 | 36 ms, worst 46 | 162 ms, 395 core-ms |

| A versioned feed, 5% deletes, batches of 20,000 | Changes a second | Core-µs each | A batch: median, worst |
|---|---|---|---|
| 10 million rows, 30 s, unpaced | 99,000 | 24 | 0.36 s, 1.08 s |
| 50 million, 60 s, unpaced | 116,000 | 22 | 0.31 s, 0.78 s |
| 50 million, 420 s, paced | 19,994 | 23 | 0.14 s, 0.45 s |

Over the paced run a query's cost to exact went from 0.87 to 0.96 core-s, the table from 469 to 575 MiB, and the disks from 1,418 to 2,386 MiB, with a minute of history.
A run at 100 million rows with the usual history was stopped for want of room after about eight minutes, with over 5 GiB on its disks: history keeps every file that a compaction replaces.

| Change | Before | After |
|---|---|---|
| A checked load claims its turn: a million rows beside two feeds, one run each | 10.3 s | 1.2 s |
| An exact scan seeks up to 4,096 keys of a join: a MERGE of one row into 20 million, in core-ms, the two builds side by side | 192, 165, 153 | 83, 62, 73 |

The later build in each pair had other changes too. A MERGE still opens every piece of its table, so its cost still grows with that.

## Wrong guesses

- A scan was assumed never to be asked to test the row's number. The optimiser pushed `IS NOT NULL` on it below an inner join, and the statement failed.
- The first loop for a checked load only tried again. Beside two feeds of small upserts, a load of a million rows was overtaken for 10 s. It now claims its turn like any other writer.
- SHOW GRANTS first got a third column, which broke a client that unpacked two. Write grants have a listing of their own.
- Tombstones were dropped in an entry after the `TRUNCATE`'s. A repeat of the statement then dropped newer ones, and a crash between the two kept old ones. They now leave in the same entry.
- A tombstone was taken to be true of the source even if its load was undone. But a load is undone because it was not true: one mistaken version hid its key for good.
  A load's tombstones now have an id that is made of the load's, and the undo takes them out. A deletion that they had overshadowed is then forgotten.
- The version's type was taken to tell one version column from another. A feed that went from milliseconds to log positions lost the rows of every key that it had ever deleted, without a word.
- Debezium was assumed to send a change of key as a deletion and an insert. It does so only for the source's own key, so with any other the old row stayed.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Debezium

```sh
kcat -C -b broker -t shop.public.tariffs -e | ballpark load tariffs - --format debezium --primary-key id
```

This takes the values of Debezium's records, in JSON, one after another. They are applied in the order in which they come.
`--version-column source.lsn` stores that field of each record's `source` as a column, and goes by it instead.

- With their schemas, new columns get the declared types, and dates, times, timestamps and decimals are converted, in arrays too. Without, have the connector write them as text, as `decimal.handling.mode=string` does.
- A `NUMERIC` with no scale becomes `DECIMAL(38, 9)`, and a value with more places is refused. Arrays, maps and structs become `JSON`, and bytes stay in Base64. A string that enters a `JSON` column is its document.
- An update whose `before` has another primary key deletes that key. Rows may exchange their keys, if one file has both updates.
  If the first was in another file, the second is refused, because the row with its old key has other values than its `before`. Then load all of that transaction's records from one file.
  So is a row that takes a key and leaves it again in one transaction, while another row keeps it.
  Such updates are compared if they have a `txId`, and so are the deletions of a file's first transaction. If the table's row is merely out of date, `DELETE` it and load again.
- Give the table the source's primary key, or the source `REPLICA IDENTITY FULL`. PostgreSQL otherwise sends a deletion with a zero or a default in the key's other columns. So one that has such a value in its key
  is refused, unless the record shows that value to be real or you give `--whole-deletions`.
- A version column of the source's own needs whole rows in `before`. PostgreSQL otherwise sends a deletion with a placeholder there. So a deletion is refused if its version is NULL, or lower
  than its row's. Then load with no version column, or by `source.lsn`. If the source does log whole rows, `--whole-deletions` passes such a deletion over as late.
- Kafka's tombstones and logical messages are passed over.
- A truncation is refused, and so is an update that lacks a long value of a column that is loaded. Give such a PostgreSQL table `REPLICA IDENTITY FULL`.
