# A header with as many commas as tabs was parted at its commas

**How it showed.** `item<TAB>price, net`, over rows with decimal commas, loaded as two other columns.

**Found by.** A tester of the clients.

**Cause.** A tie went to the comma.

**Fix.** It goes to the one that all rows use alike. If they use both so, the load is refused.

**Test.** `test_a_header_with_as_many_commas_*` in `tests/defects/test_lake.py`.

**Cost.** Such a file needs `--delimiter`, even where the comma was right.

**Who tried to break it.** A second engineer, who did not write it, loaded ten files, nine with ties, some with quotes, inch marks or no rows. Three that loaded before now need
`--delimiter`. Two that were refused as ragged now load by the delimiter that all rows use alike.
