# A table was loaded and restored under another name

**How it showed.** `a<TAB>b` was restored as `ab`, without its readers, and a load went there too. A backup with a table named
`..`, which earlier releases allowed, could not be restored whole.

**Found by.** An engineer who was mending, attacking or checking the fixes near it. Which one was not recorded.

**Cause.** The URL library drops tabs and line breaks from a segment of a path, and resolves dots.

**Fix.** The client escapes each segment itself. A table named `.` or `..` is restored as `. (restored)` or `.. (restored)`, with
its readers.

**Test.** `test_a_table_with_a_tab_` and `test_a_backup_with_a_table_that_an_earlier_release_` in
tests/defects/test_durability.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, loaded, from the command line and Python, and restored 16 names with slashes, dots, escapes and line breaks. All held. A load whose id is `.`, `..` or empty cannot be undone, and the command fails.
