# Numbers that were something else, and marks that were no data (W15, W16, LC02)

**How it showed.** The versions `1.1` and `1.10`, the codes `12E3` and `1200E1`, the list `101,102,103`, and `1.234` beside `950` became other numbers. Excel's `="01234"` and single quotes kept their marks.
Gzip that is padded with zeros was refused, and so were rows that had been added after a byte order mark, and a list whose first value is NULL.

**Found by.** Model testers of files and of the last fixes. The W ids were admitted by the documents.

**Cause.** Only quotes, or a last zero, raised a doubt. The others had no rule, or one for the commoner form.

**Fix.** Each of the four is refused with its flag if the whole column looks so: one `2.50`, `1.05` or `3` shows prices, and not versions. A column of only such formulas loses its marks, and a header in single quotes is refused.
Zeros and a mark are passed over. The line after a gap is a value if it recurs, or if it is like those below it and only the first line is named like a column.

**Test.** tests/defects/test_odd_files.py.

**Cost.** A few typed prices such as `2.5` and `2.20`, with no other kind among them, need `--type`.

**What is left.** `1.10` and `1.20` alone are prices in one file and versions in another, and `46293` is a count or a day. `Our staff`, an empty line, `Ann` and `Bob` is a list with a NULL, or a title above a header. The first two load as numbers, and the last is refused.
A hard link loads beside its file, as a copy would: programs that save space make them of different files with equal bytes. Two symbolic links to one file count once, as the manual says.
