# A file with no header was cut at a sign in its values

**How it showed.** With `--header no`, the row `Doe, Jane<tab>clerk` was stored as `Doe` and ` Jane<tab>clerk`.

**Found by.** A tester of the clients.

**Cause.** The delimiter was the sign that the first line used most, which suits a header and not a row of values.

**Fix.** Without a header it is the sign that all the first rows use equally often. If there are two such, the load is refused.

**Test.** `test_rows_with_no_header_are_not_cut_at_a_sign_in_their_values` in `tests/defects/test_edges.py`.

**Cost.** Such a file needs `--delimiter`, even where the old guess was right.

**Who tried to break it.** A tester who did not write it loaded 20 files with stray signs, quotes and line ends. None was cut wrongly. One that used to load, with a bar in each row's text, now needs `--delimiter`.
