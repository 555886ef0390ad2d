# A struct's fields were NULL in every row

**How it showed.** One Parquet file had `address` as all NULL with no type, as pandas writes it. With `--merge-schema`, `address.city` was NULL for the other files' rows too. So it was
for Parquet loaded into any table that had both columns.

**Found by.** An engineer who compared loads with what the files' own readers give.

**Cause.** The untyped column became a column `address`, and a struct went whole into any column of its name. Only JSON looked whether it had columns for its fields.

**Fix.** A struct that has columns for its fields fills those, unless `--type` names it. An untyped column that is such a struct elsewhere makes no column.

**Test.** `test_a_struct_that_one_file_` and `test_a_struct_fills_` in tests/defects/test_lake.py.

**Cost.** A struct `a` that is kept whole beside a column `a.1` needs its `--type a=JSON` in every load.

**Who tried to break it.** Nobody yet.
