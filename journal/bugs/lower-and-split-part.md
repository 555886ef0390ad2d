# LOWER, ILIKE and split_part differed from DuckDB's for a few texts

**How it showed.** `lower('İstanbul') = 'istanbul'` was false, and so was the `ILIKE`. A last `Σ` became `ς`. `split_part('a---b', '--', -1)` was `b`, and not `-b`.

**Found by.** A tester who compared functions with DuckDB's.

**Cause.** DataFusion lowers a text by Unicode's rules for words, and DuckDB each letter by itself. For a negative place it split from the right, which differs if a separator can overlap itself.

**Fix.** Those two capitals are replaced first, `ILIKE` is `LIKE` of both sides in lower case, and a negative place is made positive (`plan/dialect/letters.rs`).

**Test.** `test_lower_and_ilike_*` and `test_split_part_*` in `tests/defects/test_functions.py`.

**Cost.** `LOWER` looks at each text once more, and `ILIKE` copies it. Neither was timed.

**Who tried to break it.** A second engineer, who did not write it, compared 17 queries with DuckDB and the build before, with patterns from a column and a subquery, odd capitals, and places from a column. None had become wrong or
refused. Four differ in both builds, since a backslash escapes here, as the guide says.
