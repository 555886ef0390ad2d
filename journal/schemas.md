# Schemas, and tables of one's own

## The problem

A pricing analyst with a spreadsheet of 2,000 lanes could not bring it in: a reader could create nothing, a loader's table was open to all and not hers to drop,
and a join to `VALUES` had no estimates. dbt stopped at its first listing, and needs schemas.

## What a name is

Tables, views, grants, backups, staging tables and every cache are keyed by one text. Three ways to put a schema into that were weighed. Only the last was built, so there are no figures.

| | |
|---|---|
| A pair of schema and table | Changes every stored format and every route. |
| A separator that no name has | Every message, list and URL needs a translation each way. |
| A dot, which counts only if there is such a schema | Loads, exports, grants and backups work as they are. A schema cannot be created while a table in `public` begins with its name and a dot. |

A private schema is `private:USER` and a temporary one `private:USER:COORDINATOR:RANDOM`. Neither is an entry in the catalog, so a connection that makes no table costs nothing,
and the name alone says who may read it and who sweeps it. A schema's grants are filed under the name `SCHEMA.(all tables)`, so backups and the check of a repeatable read cover them unchanged.

The search path is applied once, to the syntax tree. A view stores the result. The path rides on the snapshot that a statement is planned on, so planning again finds the same tables.
The one memo of plans, in the study of what projections are wanted, has it in its key.

**A wrong guess:** that DataFusion keeps `t` and `s.t` apart. Its comparison of qualifiers ignores a schema that one side lacks, so `SELECT s.t.x FROM t, s.t` could read the first table. Such a `FROM` is refused.

## VALUES

Workers look rows up only in segments. Rather than ship a table with each task, a join to `VALUES` with unique keys becomes a `CASE` for each column. It took no change to the workers.
A repeated key, or `VALUES` on the kept side of a left join, is left as it was.

The mean revenue of the 2,000 busiest lanes, in milliseconds, lowest and highest of three runs in turn. Four workers and the client shared three cores of a loaded machine, and Ballpark's own crates were
built at opt-level 1, so these flatter DuckDB, which had three threads and its tables in memory. The exact answers were equal.

| Events | Bid | First estimate | Largest 20 within 5% | Exact | With no estimates | DuckDB |
|---|---|---|---|---|---|---|
| 100,000 | Private table | 20–42 | 18–28 | 14–27 | 54–66 | 6–12 |
| 100,000 | `VALUES` | 97–163 | 93–133 | 79–118 | 101–185 | 72–91 |
| 20 million | Private table | 37–108 | 41–103 | 542–658 | 378–496 | 223–386 |
| 20 million | `VALUES` | 138–150 | 144–188 | 597–747 | 578–731 | 176–210 |

Uploading the bid from a data frame took 53 ms. `CREATE OR REPLACE TABLE .. AS` a sum by lane took 45–98 and 363–492 ms, against DuckDB's 4–9 and 191–398.

## dbt and transactions

dbt sends `BEGIN`, then renames, truncates, deletes and inserts. Ballpark refuses what it could not roll back. Real transactions of several statements would be right, and need a log entry
made of several changes, and statements that read their own uncommitted rows. That was not built. `ballpark.autocommit` lets a client say that it counts on no rollback, and a `ROLLBACK` then fails
rather than pretends. It is off by default, since any other client would be misled. It could have been turned on by dbt's `application_name`, but whoever runs dbt should know that `delete+insert` is two steps.

## Workbooks

A sheet is turned into CSV, so that headers and types are judged in one place. calamine 0.37 and later turn on a feature of `zeroize`, and 0.35 one of `quick-xml`, and either changes what DataFusion is built with, hence 0.36.
Its cells are streamed, since its ranges are dense and one far cell would fill the memory. Of 58 altered copies of a small workbook, 10 were refused with their cause, and none was seen to be misread.
