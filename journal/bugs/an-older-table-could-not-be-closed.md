# An older table named like a staging table could not be closed

**How it showed.** `REVOKE` on a table that an earlier release had let be named `x (loading y)` succeeded, and everybody went on reading it.

**Found by.** An engineer who was attacking the fixes near it.

**Cause.** Any such name had the readers of `x`, whatever had been granted on it.

**Fix.** Unless its key is one that `ballpark load` gives, it has its own once a grant names it, which begin as those of `x` and follow it through a renaming. A load or a publication
whose staging key spells that name needs them too.

**Test.** `test_a_table_that_an_earlier_release_let_be_named_*` in tests/defects/test_remnants.py.

**Cost.** Grants on such a table that had been without effect now have it.

**Who tried to break it.** A second engineer, who did not write it, ran its test, and staged and published loads as a loader who was granted only the table. Those still work.
