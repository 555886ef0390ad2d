# L22: a flag took other columns than it named

**How it showed.** `--skip price` dropped `price.1`, and `--skip ID` dropped `id`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** A name with a dot was always a field of a struct, and case never counted.

**Fix.** A name that is a column of a file means no other column of that file, for `--skip`, `--columns`, `--rename` and `--type`
alike.

**Test.** `test_L22_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, tried a file without the namesake, and one outside the sample.
Both lost the column (bug-a-dotted-name-taken-for-a-field.md).
