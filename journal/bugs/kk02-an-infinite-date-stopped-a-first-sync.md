# KK02: an infinite date stopped a first `sync`

**Found by.** A model tester of the fixes to rights, restores, `sync` and links.

**How it showed.** A table that SQL had filled had an infinite date, as PostgreSQL's `valid_to` columns often do. Its first `sync`, of other rows, failed with "an infinite date can only be selected, compared and grouped". So it does for such a timestamp, for a year past 9999, and for such a value in a file's first rows.

**Promise.** A first `sync` is refused only if the table has rows like those of the files.

**Cause.** `is_in_files` in crates/ballpark/src/client/load/unseen.rs casts each compared column to text, and so does `conditions_of_first_rows` in crates/lake/src/probes.rs. A search that fails now ends the `sync`.

**Fix.** A time outside the years 2 to 9998 is left out of the comparison.

**Test.** `KK02` in tests/defects/test_restores_syncs_and_links.py. Its control has an ordinary date. It passes on 242eba6c.
