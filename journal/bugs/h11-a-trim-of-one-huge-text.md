# H11: a cancel did not stop a trim of one huge text by another

**How it showed.** `ltrim(page, letters)` of two stored texts of a megabyte kept a thread busy after its client had left.

**Found by.** A tester of the fixes to memory and cancels.

**Cause.** The second text was searched for each letter of the first, and a step is one row at least.

**Fix.** For such a row the letters are put in a set.

**Test.** `test_a_trim_of_one_huge_text_by_another_ends` in `tests/defects/test_runaways.py`.

**Cost.** None.

**Who tried to break it.** A second tester trimmed long texts by long, empty and NULL ones, with letters of several bytes. The lengths were DuckDB's. The cancel
was not tried again.
