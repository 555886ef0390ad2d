# U10 to U12: values as Spark and DuckDB write them

**U10.** Arrow's JSON writer takes only texts as the keys of a map. Casting the keys to text would leave out structs and UUIDs, so a key is written as
any value is, and then quoted.

**U11.** A folder `code=NULL` was NULL, as older releases of DuckDB meant it. DuckDB 2.0 writes the text `NULL` so, and reads it back as that. It is read as the word is in CSV:
missing among numbers and dates, a text among texts, and missing anywhere with `--null NULL`. The load says so.

**U12.** Spark before 3.0, Spark in its legacy mode, and Hive count Julian days before 1582, so the common placeholder 0001-01-01 loaded two days early.
Refusing such files was an option, but a date can be rebased exactly, so it is. A timestamp before 1900 also depends on the offsets that Java's old time zones had, which
no library here has. It is rebased if the footer says that the writer was in UTC, and otherwise refused unless `--type` names it. The test files bear
Spark's marks, but Spark did not write them.
