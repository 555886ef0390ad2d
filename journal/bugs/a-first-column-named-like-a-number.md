# Fields with no header went astray if a table's first column was called `Column1`

**How it showed.** A table had the header `Column1,a,b`. A load of `10,11,12` with `--header no --skip Column1 --merge-schema` left out the 11, put the others in
new columns `column0` and `column2`, and succeeded. `--columns Column1 --merge-schema` stored 11 for 10, and `--columns Column1,a,b` was refused.
255d56e, 490106c and db6cedf get all three right.

**Found by.** A tester of [the fix that caused it](flags-and-fields-with-no-header.md), 4de42be.

**Cause.** One leading column whose name looks like a field's number, in any case of letters, was enough for the flags to be read as numbers.

**Fix.** Only a name in small letters can have come from a load with no header. Where the table begins `column1`, `column2` and so on, has other columns too, and the
flags name only its own, both readings fit, and a load with `--header no` is refused.

**Test.** `test_flags_mean_a_tables_own_columns_*` and `test_flags_that_may_mean_a_column_*` in tests/defects/test_lake.py.

**Cost.** That refusal.

**Who tried to break it.** A tester who did not write it loaded with 11 pairs of header and flags, and ran 14 loads with no header twice. Every name with a capital was
taken for the table's own, and each second load matched its first. In small letters it is still open: into a table with the header `column2,a,b` or
`column1,column2,column3`, `--header no --skip column2 --merge-schema` counts the fields from `column0`, and succeeds.

Those [are mended too](two-readings-of-fields-with-no-header.md).
