# D26: an INSERT that had been committed reported a plain failure

**How it showed.** The catalog took the entry and then could not be read. The error was `catalog_unavailable`, so a client would run it again.

**Cause.** Only the last attempt's error was reported.

**Fix.** Once a commit has had no answer, any later failure of that load or publication is `outcome_unknown`.

**Test.** `test_D26_*` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** Nobody yet.
