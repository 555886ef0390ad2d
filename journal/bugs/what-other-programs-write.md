# What other programs write (FD02, FD04 to FD09, FD13, FD14)

**Found by.** A model tester of files and clients.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| FD02 | One column with no header lost its first NULLs. | An empty line was a NULL only once a row had shown the width. | The layout says so beforehand. |
| FD04 | Some of Spark's parts kept doubled backslashes. | Each file chose its own escapes. | The files of a load share them. |
| FD05 | A midnight in Oslo became the day before under `--type day=DATE`. | The zone was dropped first. | It is kept for a date or a text. |
| FD06 | A sink that had committed nothing gave all its files. | Only a file in the log showed a sink. | The log's folder does. |
| FD07 | The folders `1E5` and `10E4` were merged. | Trimmed texts were compared. | Their values are. |
| FD08 | `1e+05` did not fit a `BIGINT`, nor a midnight a `DATE`. | Each type took one spelling. | A type that is not a guess takes those too. |
| FD09 | A double gained false digits as a decimal. | The cast multiplied in floating point. | It is read by its shortest spelling. |
| FD13 | Numbers became texts in a column that Python had loaded empty, or that had only `-`. | Only the command recorded a column with no type, and a sign counted as a value. | The coordinator records it under no file's name, and a lone sign is no value. |
| FD14 | An empty frame's Parquet made `sync` a table of texts. | Parquet was always taken to show its types. | It does not if it has no rows, and a column of no type. |
| | `--null=-999` kept `-999.0`, and psql's `(2 rows)` loaded under one column. | Marks were compared as texts. Only a row's width showed that footer. | A zero fraction is ignored. A true count is refused. |

**Test.** Those with these ids in tests/defects/test_odd_files.py and test_later_loads.py.

**Cost.** None.

**What is left.** `"C:\\dir, old"` alone is sound CSV with either meaning, and is read as RFC 4180 says. [Later loads](one-load-forgot-another.md) are held to the earlier ones' folders.
