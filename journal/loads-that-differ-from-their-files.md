# Loads that were acknowledged, and were not what was given

**The problem.** Four were found by trying Ballpark as a new user would, at `8cd8b4f`: `year=2026/` folders lost their column, JSON
was read as CSV, other rows under a used load id were acknowledged, and one `NA` made a column text. They share a cause. Each
reader did the best that it could with whatever came, and nobody was told.

**The rule chosen.** What is stored is what the file says, or the difference is printed, or the load is refused with the flag that settles it.
Reading the loader again by that rule found these too. Those marked * were then shown by a test that fails on the old binary; the rest were read in its code.

| Also found | Now |
|---|---|
| Spark's INT96 `9999-12-31` loaded as `1816-03-29` * | Read in microseconds |
| A Parquet page that fails its checksum was loaded * | Refused |
| Racing loads of different rows under one id were all acknowledged * | Only the one that is stored |
| Nanoseconds were cut off, and a named pandas index dropped | Refused without `--type`; loaded |
| The files of a Delta or Iceberg table, named by a shell's pattern, brought back deleted rows | Refused |
| CSV without a header lost its first row; a stray quote swallowed rows up to the next; joined files loaded their headers | Refused |
| A guessed type lost digits or a leading zero; `1e999` became infinite; a column of `F` became boolean | A wider type, or refused |

**Telling a retry from other rows.**

| Option | |
|---|---|
| A hash of the files, from the client | Cheap. But Python and HTTP clients would need their own, and the same rows written again would be refused. |
| A hash of the Arrow stream | Changes with the size of batches, and with the types that a first attempt inferred. |
| **A sum of row hashes, in the table's types** | One rule for every client. Sums add, so it also works when workers read the files, and in parts. |

It costs a repeat a full reading, where it was free: 1.2 to 1.5 core-seconds on the nodes for 16 million rows of five columns, against 12 for
the load. First loads went from 11.3 and 12.0 core-seconds to 12.2 and 14.4 from Parquet, and from 10.7 and 11.7 to 11.6 and 11.4 from CSV
(two runs each, just after `6c46227`, on a machine with four times more work than cores). A test of the terminal client had asserted the defect, by repeating an id with fifty times the rows.

**`NA`.** Always NULL, as in pandas, loses Namibia. Never NULL, as in DuckDB, is the defect. Here it is NULL only in a column that is
otherwise not text, and only once it has been seen and reported. A late one fails the attempt, and local files are then surveyed whole. Surveying
everything first would have parsed every file twice.

**Arrow's JSON reader** is not used, since it truncates 1.5 to fit an integer. serde_json gives each value's text, and the parsers of CSV do the rest.

**What I got wrong.** At first a backup left out the list of loaded files, so `sync` after a restore would have loaded them all again. And `--replace`
under the id of a plain load of the same rows was acknowledged without replacing anything.
