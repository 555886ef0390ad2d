# L39: a skipped field was stored

**How it showed.** `--skip user.ssn` did nothing where `user` was kept whole.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** For JSON, the names given to `--skip` were never checked.

**Fix.** A name inside a value that is stored whole is refused.

**Test.** `test_L39_` in tests/defects/test_lake.py.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, skipped a field inside a list of objects, at once and in a
later sync. Both were refused.
