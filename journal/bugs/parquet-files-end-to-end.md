# Parquet files that were joined end to end loaded only the first

**How it showed.** `cat a.parquet b.parquet`, of two files of one layout, loaded the rows of `a` alone, with exit 0.

**Found by.** A tester of the clients.

**Cause.** Only the last footer is read, and its offsets then point into the first file.

**Fix.** If a footer does not follow what it describes, the place where its own file would have begun is searched for the end of another. Such a file is refused.

**Test.** `test_parquet_files_that_lie_end_to_end_are_not_taken_for_the_first` in `tests/defects/test_edges.py`.

**Cost.** One more read, of a megabyte at most, for files of writers that leave a gap before the footer.

**Who tried to break it.** A tester who did not write it loaded 18 files of PyArrow, DuckDB, Polars and Ballpark, with page indexes, no rows, and the text
`PAR1PAR1`. Each loaded whole, and each of 99 joined pairs was refused.
Another loaded 98 sound files, some with Bloom filters or written by pandas or delta-rs, and had 98 joined ones refused.
