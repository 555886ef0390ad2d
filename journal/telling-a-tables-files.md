# Telling a table's files from plain ones, and which version of an Iceberg table is current

**The problem.** A table's folder holds files that the table has replaced, so loading them as plain files gives deleted rows. And an Iceberg table's
folder holds metadata files that were never committed. At `c173364` the loader searched for both answers: up to 97 listings for each folder above a
file, to find metadata that claimed it, and eight rules to choose the newest metadata file. Each round of testing found a layout that the search
missed ([the record](bugs/l10-the-files-of-a-table.md)). Five were open: metadata too far away, metadata behind 1,000 other files (N18), a log that
the user may not read, a commit that its catalog refused, and metadata that had moved out of the folder.

## Which version is current

| Option | Outcome |
|---|---|
| More rules about the folder | They cannot work. A commit that its catalog refused leaves the same bytes as one that it took. |
| The highest number, with a warning | It gives wrong rows under default settings. |
| The metadata file that the user names, the version hint, or a REST catalog; else a refusal | Chosen. |

Hadoop's catalog commits by renaming a file to the next `vN`, and writes the hint afterwards, so the numbers are followed upwards from the hint. A gap
above that, or a file that another catalog named, shows that the hint is no longer kept, and the folder is refused.

The cost is that the folder of a table in Hive's, Glue's or a SQL catalog no longer loads by its name, and `sync --every` can follow such a table only through
a REST catalog. The client for that is two `GET`s and an optional OAuth request. The `iceberg` crate was not used, since it needs another release of Arrow.
Requests signed for AWS and credentials that a catalog hands out were not built.

## Whose a file is

| Option | Outcome |
|---|---|
| A wider search | No bound is enough, since `write.data.path` may be in another bucket. |
| Only what the file shows | Iceberg's Java writers leave `iceberg.schema` in the footer, and Hudi's leave keys of their own. PyIceberg leaves only field ids and a UUID in the name, and delta-rs its name as the writer. But a file that Spark writes for Delta is just like a plain one, and so is an adopted file. |
| Field ids alone | DuckDB can write them in plain files, and an export of a table may keep them. So they count only with a table writer's kind of name. |
| What the file shows, and a log at a fixed name in a folder above it | Chosen. It asks nothing about any other folder. |

A copy of a table's file, which loaded before, needs `--format parquet`. Nothing tells it from the original. A link is judged by its target's name:
judged by its own, a folder of numbered links to PyIceberg's files loaded deleted rows.

If the store refuses both to list a log and to read its usual files, nothing is known. Refusing every such load would stop each user whose rights end at
their team's prefix, since the folders above that are closed too. So the doubt counts only for Parquet with a UUID in its name, and only at the
folder above its partitions, where a Delta table's log would be.

**What no rule can see.** A file with no marks that a table has adopted from outside its folder is a plain file in every respect, and loads as one.
So does such a file with no UUID in its name, if its table's log is closed to the user.

**Tests.** tests/defects/test_lake_tables.py has every layout that the search was built for, and the five that it missed. The footers of Iceberg's and Hudi's Java
writers are imitated there, since neither was run.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### The files of a table

The files of a Delta, Iceberg or Hudi table may hold rows that it has deleted, so they are refused as plain files. `--format parquet` takes them as they are.
A file counts as a table's if:

- its footer says so, or it has both a UUID in its name and Iceberg's field ids or Hudi's columns, wherever it lies;
- a folder above it has a `_delta_log`, a `.hoodie`, or a `metadata` with Iceberg's files; or
- it has a UUID in its name, and the store refuses to say whether the folder above its partitions has a `_delta_log`.

No other folder is searched. So a plain file that a table has adopted from outside its folder still loads as a plain file.

In a folder that Spark's streaming sink writes, or a partition of it, the files that its `_spark_metadata` does not list are left out. `--format` takes them all.
