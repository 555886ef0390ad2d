# S24: refused loads and sign-ins were not in the history

**How it showed.** A reader's load, and the sign-in of someone with no role, left no row. Nor did questions to `pg_catalog`.

**Found by.** The review that listed the bugs of `255d56e`.

**Cause.** They were refused, or answered, before the record began.

**Fix.** They are recorded, and so are a refused import, export or file of a backup, parameters that do not fit, and the
requests of a user who is shut out.

**Test.** `test_S24_*` in `tests/defects/test_security.py`, and more of its kind in `test_sharing.py` beside it.

**Cost.** The history has a row for each question that a driver asks of `pg_catalog`.

**Who tried to break it.** A second engineer, who did not write it, made 15 refused requests over all three protocols. [Four left no row](s24-more-refusals-not-recorded.md), and now do.
