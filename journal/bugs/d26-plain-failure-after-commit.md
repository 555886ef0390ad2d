# D26: an INSERT that had been committed reported a plain failure

**How it showed.** The catalog took the entry and then could not be read. The error was `catalog_unavailable`, so a client would run it again.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Only the last attempt's error was reported.

**Fix.** Once a commit has had no answer, any later failure of that load or publication is `outcome_unknown`.

**Test.** `test_D26_*` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, did the same to six other statements and an undo, and paused coordinators under them. [A DROP and a GRANT](a-drop-sent-again.md) failed plainly, and so did [an undo](a-lost-undo-seemed-to-fail.md).
