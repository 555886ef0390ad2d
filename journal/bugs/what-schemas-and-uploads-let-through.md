# What schemas and uploads let through

Found by trying them as a reader and as a loader would.

| What happened | Why | Remedy |
|---|---|---|
| A workbook of 5 kB ended the coordinator | calamine 0.36 reserves room for as many texts as `uniqueCount` claims | A claim of ten million or more is refused first |
| A workbook of 257 kB took 760 MB | Only texts were counted, and each row had a vector of its own | One list of cells, and each counts |
| An upload of 100,000 columns kept all others waiting for over a minute, 2 MB of gzip for 36 s, and 12 kB of Parquet took 800 MB | Only workbooks had a limit on what they unpack to | Every upload has it, and one on columns |
| A loader's load into `Private.bid` made a table that everybody could read | A load takes a name as written, and a name in `public` may have a dot | It is refused, with the right spelling |
| With `--decimal comma`, a cell's 1.234 became 1234 | A sheet is read by way of CSV | Numbers are written with that comma |
| A formula that a script had written became NULL | It has no saved value | It is refused |
| `CREATE OR REPLACE TABLE t AS SELECT .. FROM t` put a temporary table's rows in the place of a shared one's | A new table goes into the current schema | It must name the schema |
| `MERGE`, `UPDATE` and upserts overshot the quota | It was checked only before they began | An amendment checks the snapshot that it would make |
| `ON CONFLICT DO UPDATE SET v = t.v` failed outside `public` | The row was called by its stored name | It has its own name |

calamine 0.40 bounds that reservation, and 0.41 does not round a time up to 24:00. They need zip 9, which turns on a feature of `zeroize` and so has
everything above rustls compiled again. Take them with the next update of dependencies, and delete both guards in `workbook.rs`.

**Tests.** `tests/clients/test_uploads.py` and `test_schemas.py`.
