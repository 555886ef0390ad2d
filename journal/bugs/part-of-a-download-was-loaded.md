# Part of a download was loaded

**How it showed.** The body of a reply with status 202 or 206, or of a 302 that led nowhere, was loaded as the file.

**Found by.** A tester of the clients.

**Cause.** Only 4xx and 5xx were taken for failures.

**Fix.** Only 200 is taken for the file.

**Test.** `test_only_a_whole_reply_*` in `tests/defects/test_lake.py`.

**Cost.** None.

**Who tried to break it.** A second engineer, who did not write it, served 11 statuses and a body that broke off. Redirects were followed, and no part was loaded. A whole file with 201 or
203, which loaded before, is refused too.
