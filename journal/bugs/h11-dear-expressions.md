# H11, S38, P05: a dear expression ran on after its cancel

**How it showed.** With `levenshtein` over long texts, workers ran for over 20 s after the cancel, on both paths.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** An expression was computed for a whole frame or batch at once, which was bounded only in bytes.

**Fix.** Functions whose cost is the product of two lengths (`levenshtein`, regular expressions, LIKE, `translate`, the trims) take a few rows at a time, and ask
in between whether to carry on (`plan/dialect/stepwise.rs`). One pair of very long texts has an edit distance of our own, which asks for each letter.
Any formula begins with 1,024 rows, and takes more only while its steps are quick. Frames are cut as before, so no result depends on a clock.

**Test.** `test_H11`, `test_S38`, `test_P05`. `tests/defects/test_runaways.py` has such functions in sorts, windows, filters and joins, and compares their answers with DuckDB's.

**Cost.** A pass over the lengths of those functions' arguments. A large pattern is compiled once for each step.

**Who tried to break it.** A second engineer, who did not write it, cancelled dear functions in a key, a HAVING, a FILTER and a join's side, and compared 20 text expressions with DuckDB. Those held. One regular expression over one huge text [did not stop](h11-one-huge-text.md).
