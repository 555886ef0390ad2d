# A struct's fields were NULL in every row

**How it showed.** One Parquet file had `address` as all NULL with no type, as pandas writes it. With `--merge-schema`, `address.city` was NULL for the other files' rows too. So it was
for Parquet loaded into any table that had both columns.

**Found by.** An engineer who compared loads with what the files' own readers give.

**Cause.** The untyped column became a column `address`, and a struct went whole into any column of its name. Only JSON looked whether it had columns for its fields.

**Fix.** A struct that has columns for its fields fills those, unless `--type` names it. An untyped column that is such a struct elsewhere makes no column.

**Test.** `test_a_struct_that_one_file_` and `test_a_struct_fills_` in tests/defects/test_lake.py.

**Cost.** A struct `a` that is kept whole beside a column `a.1` needs its `--type a=JSON` in every load.

**Who tried to break it.** A second engineer, who did not write it, made 27 series of loads, with structs, untyped columns, texts and dotted names in either order, and with flags that
rename, skip and filter. No value was lost. If the untyped file is loaded first and alone, later structs go whole into its column. A struct that was kept whole now leaves its column NULL
under `--merge-schema` once the table has a dotted column of that name.
