# Loads, sync, drivers and the operator's tools

Each find has a case of its id in test_t-clients.py. Paths are under `crates/`.

## FD01 (loss): a load with `--where` hides the rest of its files from `sync` for good
A folder or Delta table is synced. A new file for day 2 arrives. Before the next sync, somebody corrects day 1 as the manual and the `outside_range` error advise:
`load t dir --where 'day = 1' --replace-where 'day = 1'`. That records the new file as had, though none of its rows went in. Every later `sync`, even with
`--follow-deletions`, says "t is in step" and exits 0. Day 2 never arrives. A plain `load --where` does the same.
**Promise:** D6, D7. **Cause:** every listed file is recorded whatever the filter (`File::versions(files)` in ballpark/src/client/load/parts.rs), and `catch_up` in sync.rs goes by name and version alone. The version could carry the filter.

## FD02 (loss): the first rows of a headerless CSV of one column are dropped if they are NULL
`psql -c 'COPY (SELECT x ..) TO STDOUT CSV' | ballpark load t - --header no`, with `\n\n5\n6\n`, loads 2 rows of 4, without a word. Later NULLs are kept. In a folder, a file of only NULLs gives no rows.
**Promise:** D1. **Cause:** `open` in lake/src/read/csv/layout.rs cuts to the first record's offset, `read_row` (records/mod.rs:252) has `fields == 0` at first, and sniff.rs calls a file of line ends empty.

## FD03 (doubled rows): `sync` loads everything again into a table that was remade as the changelog says
The changelog, W11 and the error on dropping a key all say to make a table again with `CREATE TABLE AS`. After that, `DROP` and `RENAME`, the next `sync` doubles every row and exits 0. It also doubles a file that `load --load-id` acknowledged as a repeat of a Python load.
**Promise:** D6, by the stricter reading. **Cause:** the copy has rows and no record of files, which `catch_up` (sync.rs) takes for a new table. It could refuse a first sync into a table that has rows, and name `load --replace`.

## FD04 (wrong answer): Spark's CSV has its backslashes doubled, in some parts and not in others
Spark 3.5 writes `C:\dir, old` as `"C:\\dir, old"`. A part that also has a `\"` in its first 64 KiB is read rightly, and one that has none keeps both backslashes. One load makes two groups of one text, and says nothing.
**Promise:** D1. **Cause:** `needs_escapes` (layout.rs) is decided for each file, while the files of a load share their other conventions.

## FD05 (wrong answer): `--type day=DATE` turns a zoned midnight into the day before
A Parquet column of midnights in `Europe/Oslo`, as pandas writes zoned dates, gives 2026-01-01 for 2026-01-02. With `VARCHAR` the text is UTC's, with no mark. The only remark is "as --type says". A `DATE` column's refusal advises this very flag.
**Promise:** D1. **Cause:** `convert` (storage/src/schema.rs) drops the zone first, and `settle` (lake/src/survey/mod.rs) mentions UTC only for a `TIMESTAMP`.

## FD06 (wrong answer): a Spark sink that has committed nothing yet loads its unfinished files
While `_spark_metadata` is an empty folder, as during or after a failed first batch, all files load. **Promise:** loading.md, "the files that its `_spark_metadata` does not list are left out".
**Cause:** `matching` (lake/src/list/folder.rs) knows a sink only by a file in its log.

## FD07 (wrong answer, narrow): folders that differ only as texts are merged
`bin=1E5` and `bin=10E4`, `-01` and `-1`, or `1,000.5` and `1000.5` become one value. So do `dept=01` and `dept=1` in two loads. **Promise:** loading.md. **Cause:** `require_distinct_folders` (survey/mod.rs) compares trimmed texts, and not the parsed values.

## FD08 (refused): values that their type holds exactly, and the only advice makes them NULL
R's `1e+05` and a database's `5.0000` for a `BIGINT`, and a midnight (`2026-01-01T00:00:00.000`, as pandas writes a date in JSON) for a `DATE`, even with `--type`. The advice is `--null "1e+05"`.
**Promise:** D1: no flag settles it. **Cause:** `integer` and `date` in lake/src/read/values.rs.

## FD09 (wrong answer, small): a double that is loaded as a fine decimal gains false digits
1234567.25, which a double holds exactly, becomes 1234567.249999999872794624 under `--type x=DECIMAL(38,18)`. **Promise:** D1. **Cause:** `convert_as_named` (read/nested.rs) uses Arrow's cast, which multiplies in floating point. An INSERT does the same, and so does DuckDB's cast, so mend only the load.

## FD10 (refused): Python cannot load a frame whose long texts lie together
10,000 texts of 30 kB before a million short ones: "a batch is over 256 MiB; send smaller batches", which the caller cannot do. **Cause:** `_arrow_stream` (python/ballpark/_client.py) cuts by the mean row.

## FD11 (wrong answer): a replaced coordinator that wakes gives exact answers without acknowledged loads
The one coordinator of an embedded catalog hangs. As the runbook says for a lost catalog, it is started on an empty folder, under its name, at another address. Then the old one wakes, and both serve.
- If the workers were restarted with only the new address in `--join`, the old one answers without any row that the new one acknowledges: for over a minute in the one long run. That happened in 7 of 7 runs where it woke as soon as the new one served, and in 2 of about 30 where it woke later.
- If they join both, the window is one request, and it is the new one that misses the old one's row: 5 of 15 runs on a quiet cluster, and none of 18 on a busy one. The woken one may also win the fork, and the replacement then refuses everything.

With another name no answer was wrong. No row was seen to be lost.
**Promise:** 1. **Cause (by reading):** `recall_marks` (cluster/src/witness/marks.rs:221) asks no worker if the catalog lists no coordinator of another name. Nothing stops a coordinator whose name has been registered again.

## FD12 (other): a `--merge-schema --replace-where` that is refused leaves its new column
It takes a misspelt condition with `--allow-outside-range`, or a condition that fails on the table's own rows. **Promise:** D70: columns stay "only if the cluster fails".
**Cause:** `publish` (cluster/src/load/publish.rs) commits `add_columns` before it plans or tries the deletion.

## FD13 (wrong answer): numbers are stored as texts in a column that Python loaded empty, or that had only `-`
After a frame with `toll = [None]`, or a CSV whose tolls are all `-`, a file with 9 and 10 loads without a word, and `MAX` is "9". One load of both CSV files is refused.
**Promise:** D68; loading.md on a column with no value. **Cause:** only the command records `Finding::Untyped`, and `hold_to` (lake/src/survey/earlier.rs) takes a lone mark for a value.

## FD14 (refused): an empty frame's Parquet, as the first file, stops `sync`
`DataFrame(columns=[..]).to_parquet()` makes a table of `VARCHAR`s, and the next file's numbers are refused. **Promise:** "`sync` makes no table until a file has rows". **Cause:** `lacks_rows` (survey/look.rs) is never true of Parquet.

## What held
- 760 published CSV files, most in two spellings, compared column by column: none misread. 22 were refused, each with a flag.
- 92 `variants` of a list and a TSV. Spark's, DuckDB's, Polars' and pandas' types and partitions, and page checksums, but for what is listed here.
- 17 sets of flags gave the same table from a disk and from workers that read a mock bucket.
- 53 restores on both catalogs, with a node killed or paused or the command killed (some had ended by then): rows, retention, view and load ids were right.
- Export and restore of 3,000 columns, and of a text of 150 MB. Restores beside a renamed table. Retiring every first worker. JDBC batches in three modes.

## Seen once, with no test
- pandas' default `to_json()` loads as one row. psql's `(2 rows)` under one column of texts loads as a row. A UTF-8 file under `--encoding windows-1252` is garbled.
- `--null=-999` keeps `-999.0`. `--null NA` also empties a Delta partition's `NA`. `08:00 CET` in July is read as CEST, while `CEST`, `EDT` and `GMT+2` are refused.
- `--skip-footer` does not count empty lines, as its help says, and names no row that it drops. Counting the gap loses a real row.
- Files that a hand-made Databricks `_committed_` marker lists as removed are loaded.
- dbt 1.9 stops at once on `pg_matviews`. pandas' `to_sql` fails on its default index. Python cannot load UUIDs or lists, nor 64-bit integers into a `DOUBLE`.
- In autocommit, ADBC's `adbc_ingest(mode="replace")` over PostgreSQL drops the rows, and then fails at COPY. Over Flight SQL, `rollback()` returns and undoes nothing; the driver warns on connecting.
- JDBC in simple mode stores the decimal 1.50 in a text as `1.500`.
- A transaction's `COMMIT` fails after 20 s if the workers that held its new table have retired meanwhile.

## Not tried, and leads
- Iceberg had one history of ten steps, which held. No REST catalog, Azure, Google, Excel itself, upgrade, network cut or full disk. The newest dbt does not install without the internet.
- FD11 may need no luck after a cut, since a coordinator that is not paused never loses sight of its embedded catalog.
- After `--replace-where` of a partition whose files were renamed, `sync` can go on only by reloading everything.
