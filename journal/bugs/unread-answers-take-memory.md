# Answers that nobody read took a coordinator's memory

**How it showed.** One reader sent queries with answers of 1 MB on 400 connections, and read none. A coordinator went past its `--memory` of 512 MiB. It was the same over HTTP, with rows or with estimates.

**Found by.** A tester of [the bound on cursors](cursors-take-memory.md).

**Cause.** An answer of up to 16 MiB stays in memory until it has been sent, and so do the updates that a client is behind by. Nothing counted them. An answer in memory was also written out
a thousand rows or more at a time, however wide those were, and a PostgreSQL connection kept a buffer as large as its longest row.

**Fix.** Each query counts what its client has yet to take, from the moment at which it is published (`query/unread.rs`), so every way in is covered. A client that keeps up holds nothing
until the last answer, and that only while it is sent. Past a quarter of the memory, a user's next large answer fails, and so does a query whose client is behind. Past a third, none of their queries begins.
The same holds for a user with a sixteenth of that, where all users together have so much. A statement that changes anything is never failed once it has begun. Pieces are of about a megabyte.

**Test.** `test_answers_that_one_reader_leaves_unread_*` in `tests/defects/test_sharing.py`. `test_answers_left_unread_over_http_*` and `test_a_reader_who_reads_*` in `test_memory.py`.

**Cost.** Such a user gets `overloaded` until they read or close. So can one whose many large answers are on their way over a slow network at once. The kernel's own buffers are not counted.

**Who tried to break it.** A tester who did not write it read answers of 12 MB over HTTP, PostgreSQL, cursors, Flight and exports, in turn and twelve at once, and left some half read. None was refused, so nothing stayed counted. But twelve prompt readers of estimates took a coordinator of 512 MiB to 652 MiB, as they had before.
