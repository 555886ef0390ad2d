# Totals and versions were judged by a file's first batch alone

**A total on top** is sent before its sum is known. But nothing is committed before the file ends, so the reader keeps a running sum for each amount of the first row, and refuses at the end.
Summing takes parsing on the one thread that cuts rows, so a column is given up once 200 of its values are as large as the first, or once values of one sign have passed twice it.
`--totals skip` cannot take the row back, and the message names `--skip-after-header`.

**A total at the bottom** has no such shortcut, so every number of every batch is summed, and the last row is judged as in a small file.

| Where to sum | Outcome |
|---|---|
| The parsed columns | Not built. It is nearly free, but misses the columns that are skipped and the rows that `--where` drops, and the survey parses none. |
| The text, on the thread that cuts rows | Not built. That thread is the limit of a load. |
| **The text, on a thread of its own, a batch behind** | Chosen. The cutting thread waits for it at the file's end, so `--totals skip` can drop the row. |

On 3 million rows of eight fields, the command took 3.5, 3.6 and 3.7 core-s, against 2.4, 2.5 and 2.7 with `--totals keep`, which looks for no total at all. That build was at `opt-level = 1`,
and the host too busy for elapsed times to tell anything.

**Quoted versions.** The survey's test is put to every batch, with what the survey saw. A local file is then surveyed whole, and any other is refused with the flag to give.
A column that is guessed from quoted fractions with no mark of amounts is marked so in its table, and later loads into it are judged as the first was.
Any other `DOUBLE` was declared, or first had plain numbers or amounts, and `"1.10"` is then a price as likely as not. There an append is refused only if its values have neither mark of amounts: equal places, or one of 100 or more.

**Tests.** Those with `total` and `versions` in their names, in `tests/defects/test_files_as_saved.py`.
