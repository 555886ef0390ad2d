# Flags for fields with no header were read the wrong way

**How it showed.** Into a table with the header `column2,a,b`, `--header no --skip column2 --merge-schema` put its values in new columns `column0` and `column1`. And
`--rename column0=a,column1=b --skip column2` was refused at its second run, if a folder gave the table a column.

**Found by.** Testers of [the](flags-and-fields-with-no-header.md) [earlier fixes](a-first-column-named-like-a-number.md).

**Cause.** The choice between the table's names and the fields' numbers went by how the table's names looked, and not by whether either reading could work.

**Fix.** Both are tried against the table, the flags and the number of fields (`lake/survey/fields`). Numbers are taken if these flags would have made the table's first
columns, or if only they can be meant. Where both fit, the load is refused, unless the table begins with `column0` just as these flags would have made it.

**Test.** `test_flags_*` and `test_a_last_field_with_no_header_*` in tests/defects/test_lake.py.

**Cost.** That refusal, which now also meets `--columns column2` once `ADD COLUMN` has given its table as many columns as the file has fields. One more look at the first file.

**Who tried to break it.** A tester who did not write it compared 288 cases of flags, tables and folders before and after. Five differed, all into a table of
`column1` to `column4`, and are now refused. No second run placed its fields otherwise than the first.
