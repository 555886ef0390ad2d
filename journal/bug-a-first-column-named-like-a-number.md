# Fields with no header go astray if a table's first column is called `Column1` (open)

**How it showed.** A table had the header `Column1,a,b`. A load of `10,11,12` with `--header no --skip Column1 --merge-schema` left out the 11, put the others in
new columns `column0` and `column2`, and succeeded. `--columns Column1 --merge-schema` stored 11 for 10, and `--columns Column1,a,b` was refused.
255d56e, 490106c and db6cedf get all three right.

**Found by.** A tester of [the fix that caused it](bug-flags-and-fields-with-no-header.md), 4de42be.

**Cause.** One leading column whose name looks like a field's number, in any case of letters, is enough for the flags to be read as numbers.

**Fix.** None yet.

**Test.** `test_flags_mean_a_tables_own_columns_*` in tests/defects/test_lake.py. Its case `[Column1]` is expected to fail.
