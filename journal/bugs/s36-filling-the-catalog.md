# S36: a reader filled the catalog by saving one query

**How it showed.** 130 saves filled a quota of 32 MiB, and then no load or REVOKE went in.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** What a user may keep was bounded, but not what they write to the log.

**Fix.** Each coordinator allows a user 1 MiB of saves at once, and 2 KiB a second after that. A save or a deletion counts as 4
KiB at least.

**Test.** `test_S36_*` in tests/defects.

**Cost.** A script that saves more than 250 queries at once gets 429, and must wait.

**Who tried to break it.** A second engineer, who did not write it, saved and deleted queries of 8 KB under ever new names. The 87th was
held back, and a load went in.
