# Files as people save them were misread by loads that succeeded

**The problem.** The loader knew only ISO dates and bare numbers, and took every line of CSV for a row. `9/28/2026` and `1,200.75` became
text, which then sorted by its letters. A title became the header, a row of totals doubled every sum, and `12.500` kg beside decimal commas became 12.5.

**The design.** The survey settles a notation for each column (decimal separator, currency, order of dates), and it travels with the column, so a worker
reads a file as the command would. A value is parsed in its plain spelling first, and is respelled only if that fails. What could mean two things is refused, with a flag.

**Options that were weighed.**

| Question | Chosen | Rejected, and why |
|---|---|---|
| `03/04/2026` with nothing else to go by | Refuse | A default order, as DuckDB has, is wrong for half the world. Choosing for each value mixes both in one column. |
| `1.200` with nothing else to go by | A fraction, but refused in a file with semicolons | Refusing it everywhere refuses clean files. |
| `1,2` outside a file with semicolons | Refuse | It is as often a list, and taking it for proof would turn `1.250` in the next column into 1250. |
| Totals | Refuse | Dropping them unasked loses the rows of a company named Total. |
| Finding totals in the middle of a file | By their label | By arithmetic the result would depend on where batches end, and every number would be parsed on the one thread that cuts rows. |
| Rows of bare delimiters | Skip along with a title or totals, else refuse | A database writes a row of NULLs the same way. Skipping them if some column had no other NULL lost rows of an exported `lat,lon`. |
| Spaces around one text | Keep, but refuse a label that occurs both ways | TPC-H's comments have such spaces, so trimming changes clean data and refusing rejects it. |
| `\"` and spaces before a quote | Rewrite the bytes to RFC 4180, for such files only | csv-core's own escape drops the backslash of `C:\temp`. |
| Month names and times | A few regular expressions | A list of strptime formats must be tried one by one for each value, and cannot say which orders fit. |

**What it costs clean CSV.** The survey and the reader alone, at full optimisation: the median and range of 16 alternating runs, on three cores of a busy machine.

| File | Before | After |
|---|---|---|
| 8 million rows of 3 columns, with text first | 987 ms (859 to 1145), 1.51 s of CPU | 976 ms (790 to 1350), 1.66 s of CPU |
| 3 million rows of 7 columns | 696 ms (522 to 858), 1.35 s of CPU | 794 ms (649 to 1183), 1.60 s of CPU |

The survey takes about 10 to 30 ms more for a file. The first version read the narrow file about 40% slower, because it compared each row's first field with every word for a
total, on the thread that cuts rows. A table of the words' first and last two bytes rules most rows out, and a row with no quoted field is no longer searched for quotes. The two were measured only together.
Comparing each row with the one above, to find subtotals, took about 14% more CPU than before on the narrow file, so that waits for a likely label too. Indexing a column's bounds
by row, which was expected to be faster than stepping through them, took about 45% more, and was taken back. A second series gave 956 against 1056 ms, and 671 against 716 ms.
Three later savings have not been measured: only one field is looked at in a row that starts with a running id, and two checks of dates and times are shorter.

**What cannot be told.** A subtotal with no label, or with one beyond the fourth field, is noticed only as the first or last row. Serial numbers of days in a new column whose name suggests no date are numbers like any other. So is a column of only `1.200` and
`950` in a file with commas or tabs. A table does not record its notation, so each load must show or be told it again.

**What a second check found.** It loaded about 80 files with this version and the last release, into new tables and old ones.

- Three guesses changed files that had loaded correctly. Rows of NULLs were dropped, one column of indented texts lost its spaces, and `1,5 €` in a file
  with commas made `1.250` in the next column 1250. Other columns therefore settle a separator only where the delimiter agrees.
- `-087.6` was refused as a code, and a column of `(212)` became negative.
- `Total for Alder`, pandas' `All`, a total that is a cent off, and totals above an `Average` counted as data. Some more dates and currencies stayed text.
- The versions `"1.10"` and `2024.1.3` became a number and a date. No value tells `"1.10"` from a price, and as text prices sort wrongly, so such a
  column is refused unless its name says that it has versions. Only the surveyed rows are judged.
- `First name,` passed for a title when the first row had only texts. A line of the table's width directly above it is refused.
- Any word such as `due` or `shipped` made a name suggest serial dates, so `amount_due` was refused. The name must end, or begin, as a date's does.
- `**Total**`, a total on top, and one under a single row counted as data. The first row is judged like the last.
  A ranking such as 500, 300, 150, 50 adds up by chance, so a round first number with no label needs six terms.
- Trimming split `'Oslo'` from the `' Oslo'` that the last release had stored. A table does not record how it was loaded, and refusing every padded
  append would refuse tables of this release too. So the command asks the table for one padded text, at the cost of a scan that `--trim-spaces` spares.
- encoding_rs_io can only replace invalid bytes with U+FFFD. Refusing that character would refuse UTF-16 files that really have it, so the loader drives
  encoding_rs itself, and passes a fault on as invalid UTF-8, for which the readers already name the row.

**Tests.** crates/lake/tests/files/as_saved.rs and tests/defects/test_files_as_saved.py.
