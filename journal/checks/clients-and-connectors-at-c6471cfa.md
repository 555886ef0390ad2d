# Clients and connectors, at c6471cfa

A model tester used the released programs, as separate processes on three cores. The sign-in provider was a mock on loopback.
Debezium's records were written by script, and no real connector ran. PostgreSQL 15 was the reference for the wire.

## Finds

Each has a file in [bugs/](../bugs) and a test in tests/defects/test_connectors.py. Those in italics were earlier testers' leads.

| Kind | Finds |
|---|---|
| Lost data | KB17, KB18, KB22, *KB08*, *KB09*, *KB14*, *KB16* |
| Wrong answers | KB01, KB02, KB06, KB19, KB23, *KB10*, *KB13* |
| Access | KB03, KB04, *KB21* |
| Other | KB05, KB07, *KB11*, *KB12*, *KB15*, *KB20* |

## What held

| Tried | Outcome |
|---|---|
| Two `sync --every` each of a Delta table, a Debezium feed and a folder, killed at random, under 31 kills and pauses of nodes on etcd | All 677 exports were a version of their source, and none went back. Only KB07 showed. |
| 60 random histories of a Delta table, and 127 of a folder, with undos, restores and truncations | Every difference or refusal came straight after an undo, as in KB02 and KB23. |
| 73 random histories of an Iceberg table, with rollbacks, and columns swapped, dropped and added again | `sync` equalled the source each time. |
| 220 random Debezium feeds, with replays, interleaved partitions and cuts into files, and no defaults | Each equalled its source. |
| A reply cut at 23 places, for each of ten requests of the terminal and Python | No load counted twice, no answer or export was short, and no change was said to have failed. |
| One load id sent to two coordinators at once, 100 times | None failed on its own keys. Of two `--replace-where` commands, one is told that the other got there first. |
| dbt: snapshots of three kinds, microbatch, contracts, unit tests, changes of columns, stored failures, full refreshes | They built, with the expected rows. |
| The certificate for clients renewed by a link, half written, cut short and removed, under psycopg, Flight SQL, Python and the terminal | The last sound pair served, and a wrong name was refused by all. |
| Sign-in: expiry, with an open cursor too; a refused renewal; `NOLOGIN` in other capitals | Each ended the session. |
| About 50 scripts of settings, cursors and temporary tables, 70 statements with namesakes in two schemas, and SQLAlchemy's, Ibis's and ADBC's reflection, beside PostgreSQL | Only KB17 gave wrong rows for SQL that PostgreSQL accepts. `FETCH 0` is below. |
| JDBC in Oslo's zone: batches, rewritten batches, binary values, `COPY` | Its values were PostgreSQL's. Batches of `UPDATE` are refused, as documented. |
| Exports of 4 million rows after deletions, updates and changes of columns; changes under `until` | They equalled the exact answers. |
| asyncpg's pool, which was a lead | It works. |

## Leads

Seen, with no test:

- A provider that leaves out an empty `groups` takes no group away, if the user lost them all before their first renewal.
- `sync` follows a Delta table by key though `--columns` or `--rename` has changed, which leaves old rows in the old columns.
- `COPY` cuts a timestamp's seventh digit off, where PostgreSQL rounds. It reads `CET` in July as summer time, an hour from PostgreSQL.
- dbt adds a `TIME` or `UUID` column to an incremental model as `VARCHAR`. A Python frame that is loaded again does the same, and to `JSON`.
- `information_schema` and SQLAlchemy show no column's default, and `current_schemas()` is NULL.
- An upsert that is refused for its quota leaves its new, empty table.
- A loader creates tables in a schema on which they have no `CREATE`.
- An export can have two columns of one name, which `load` refuses.
- After a failed unnamed Parse, the earlier statement can still be run. A Bind may have too many values. `FETCH 0` gives no row.
- JDBC's `preferQueryMode=simple` had a batch with dates and times refused.
- Ctrl-C during a Python load is a plain `KeyboardInterrupt`, with no `committed` and no id.
- `--format csv` prints an estimate's notice twice.

Not tried:

- AWS profiles with `role_arn` or `services`. By the code, those would reach for the machine's role or the real store, which is not the tester's own.
- Network cuts, node-postgres, Superset, and buckets.
