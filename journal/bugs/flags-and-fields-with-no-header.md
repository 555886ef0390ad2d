# With `--header no`, flags meant other fields once there was a table

**How it showed.** `--rename column0=id` failed at the second load, and a renaming that swapped two fields put later rows in the wrong columns.

**Found by.** A tester of the clients.

**Cause.** Fields with no header took the table's names, and the flags were applied on top.

**Fix.** They keep their numbers if a flag names one that the table's columns would displace.

**Test.** `test_flags_mean_the_same_fields_*` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A tester who did not write it ran five sets of flags twice, and each gave the same rows both times. But with `--merge-schema` and a
table whose other columns had names, a second run put its values in new columns `column0` and `column1`.

The numbers are now kept only for the fields that are renamed, or if all the table's columns come from numbers. The test has that case.

A second tester found that one column from a folder, or from `ADD COLUMN`, then defeated that: `--columns column0,column2 --merge-schema` stored the second field
in `column2`. It is now enough that the table's first columns come from numbers, unless they are only renamed in place. A second test has those cases.

That tester then ran 17 cases twice each, and every run that was accepted placed its fields as the first had. Swapping the first two fields of a table (a, b, c)
with `--merge-schema` puts the third in a new `column2`. One command that makes a table is still refused at its second run, which is a known issue.

A third tester compared some 20 loads before and after the second change. It [broke a table with names](a-first-column-named-like-a-number.md) whose first column is called `Column1`.

The command that was refused [is mended](two-readings-of-fields-with-no-header.md).
