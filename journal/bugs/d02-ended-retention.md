# D02: a retention that had been ended went on deleting

**How it showed.** A retention's DELETE was held up. The retention was set to NULL and old rows were loaded. On its retry the DELETE took all 500 of them.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** The retention and its limit were worked out once, and the correction caught up on whatever was loaded later.

**Fix.** Each attempt works the limit out again from the table as it is, and stops if that differs. The correction names the retention, and the catalog refuses it if the table no longer has that one. So a `--replace` with older rows, which moves the limit back, is safe too.

**Test.** `test_D02_*` in `tests/defects`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, held a retention up, and meanwhile lengthened it, did so with its coordinator paused, made the table again, and renamed it. No row was lost.
