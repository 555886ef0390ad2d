# One reader's cursors took a coordinator's memory

**How it showed.** 100 connections with 16 cursors of 1 MB each took a coordinator of 512 MiB to 1.9 GiB, and an admin's sort was refused for want of memory.

**Found by.** A tester of [the bound on unfinished requests](unfinished-requests-take-memory.md).

**Cause.** Only a cursor's SQL was counted, and so small a query is never refused for memory.

**Fix.** The door counts the rows that each user's cursors and suspended portals keep in memory. Past an eighth of the memory they get no more. A portal that has given all its rows lets go of them.

[Answers that are not read](unread-answers-take-memory.md) were the same, and are counted too.

**Test.** `test_one_readers_cursors_*` in `tests/defects/test_sharing.py`.

**Cost.** Such a user is refused as `overloaded` until they fetch or close some.

**Who tried to break it.** A tester who did not write it opened 16 portals of 1 MB on each of 50 connections, and took one row from each. The later ones were refused, and a coordinator of
512 MiB peaked at 250. Portals that were only described left it at 138.
A tester who did not write it opened cursors of 5 MB until the 28th was refused, at a `--memory` of 1,000. That user could still run a query and fetch an earlier cursor to its end, and could then declare another.
