# S35: long errors swelled the history

**How it showed.** After 200 refused queries, loading the history took a coordinator of 512 MiB past 1 GiB.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** Errors were kept whole, and loaded 1,024 at a time.

**Fix.** An error is cut to 2 KiB, also in a file that is already written, and a batch ends at 4 MiB.

**Test.** `test_S35_*` in `tests/defects/test_security.py`.

**Cost.** The history has only the start of a long error.

**Who tried to break it.** A second engineer, who did not write it, had 240 requests refused for very long names of columns, tables, teams and queries, and resume tokens, over all three protocols.
No row was over its limits, and the coordinator stayed under 310 MiB.
