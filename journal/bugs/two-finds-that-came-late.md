# Two finds that came late

**Found by.** A tester who was attacking the fixes of SQL. Both were there at `5e9fd2e` too.

**Two slow queries.** Of 1,397 random ones on tables of 20,000 to 60,000 rows with projections, one took 16 s and one over 20 s. Each joins a table to a grouped subquery of itself, beside an `EXISTS` or a `NOT IN` on the same key. [A likely cause is mended](an-exists-tried-every-pair.md).

**A sound file was refused.** A Parquet file with a categorical column of 16 fixed bytes failed its load, as damaged. The library's reader of dictionaries looks for a length before each value,
which fixed bytes do not have. Such a column is read as a plain one. Its test is the last of `tests/defects/test_files_as_saved.py`.
