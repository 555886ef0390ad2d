# H11: a cancel did not stop one regular expression over one huge text

**How it showed.** A `regexp_replace` of every match in one text of 3 MB kept a core busy long after its cancel. So did one search, or one LIKE, with a large pattern.

**Found by.** An engineer who tried to break [the first fix](h11-dear-expressions.md).

**Cause.** A step was one row at least, and the library cannot be interrupted.

**Fix.** For such a row, matches are found one at a time, and a search that may be long follows the library's automaton a byte at a time (`plan/dialect/long_match.rs`). Both ask whether to carry on.
`regexp_match`, which DuckDB does not have, refuses such a text.

**Test.** `test_a_cancel_stops_one_regular_expression_*` and `test_regular_expressions_over_huge_texts_*` in `tests/defects/test_runaways.py`. A unit test compares the search with the library's on 1,728 patterns.

**Cost.** A search of more than 64 million pairs of a byte and a state is many times slower than the library's usually is.

**Who tried to break it.** A second engineer, who did not write it, compared some 40 random patterns over texts of 9 KB and 1 MB with DuckDB, and cancelled 13 long calls. The search held. [A trim did not stop](h11-a-trim-of-one-huge-text.md), and [patterns were read otherwise than in DuckDB](patterns-in-another-dialect.md) at any length.
After a later change to how a replacement is read, a tester compared 15 of them, with backslashes and dollars, in short texts and in ones of 3,900 bytes under a pattern of over 20,000 states. All were DuckDB's.
