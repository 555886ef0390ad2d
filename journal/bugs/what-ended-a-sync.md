# `sync --every` ended at what would have passed (FA16, FA21, FA25, FA26, FA33, FA38)

**How it showed.** It exited at an empty gzip, a file that went after its listing, a vanishing `_temporary`, a missing version hint, a failed listing of a Delta log, and a second `sync` that published first.

**Found by.** A model tester of files and connectors.

**Cause.** Each was made the user's error where it arose.

**Fix.** `may_pass` in `load/sync.rs` decides. Once a source has been listed, a failure to list it is waited out. A file that has gone counts as changed, and a staging table that has gone as being overtaken. Errors under hidden names are passed over. A file with only line ends has no rows, and is refused only if it is named by itself.

**Test.** Those with these ids in tests/defects/test_sync.py.

**Cost.** A source that is removed for good, or closed, gives a warning at each look and no exit.
