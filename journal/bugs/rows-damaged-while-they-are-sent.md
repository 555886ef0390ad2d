# Three more temporary files were read back unchecked

**How it showed.** Flipped bits in a coordinator's files of an answer of over 16 MiB, once it was exact, reached the client as other rows: in JSON, in Arrow, in an export and through a cursor.
A changed digit in the client's copy of a pipe was loaded without a word. One in a coordinator's unloaded history went into `query_history`.

**Found by.** The engineer who [gave spills their checksums](spills-had-no-checksums.md), and a second one who looked for its siblings.

**Cause.** An answer's files were checked once, and then read as plain memory. The other two had no checksums.

**Fix.** Those files and the copy of a pipe or a download have a checksum in memory for each 16 KiB. Whatever needs an answer's values copies a piece and checks the copy (`exact/mapped.rs`): each way out,
an INSERT, a CTE that is run once, an outer query, and SQL around a subquery's bounds. An answer that has begun breaks off, and a load is refused. A line of the history has a checksum,
and one that fails it is logged and left out.

A load's spool, fetched segments and the cache were checked already, and an export is not read back. A projection cannot hold what an earlier release's functions gave: `255d56e` and `490106c` too refuse
any expression in its columns or its joins.

**Test.** The last three in `tests/defects/test_spills.py`. The checks in an INSERT, an outer query and SQL around bounds have no test with damage.

**Cost.** One more copy and hash of a large answer, and a hash of a pipe at each reading; neither was timed. An outer query holds its subqueries' rows in memory. Format: an earlier release skips the lines of history that this one
has written and not yet loaded. This one reads theirs.

**Who tried to break it.** A tester who did not write it looked for harm to sound answers, and damaged no file. Answers of over 16 MiB with NULLs and long texts equalled DuckDB in JSON, Python, Flight SQL, an export, PostgreSQL's text and binary,
a cursor and a COPY, and by way of an INSERT, an UPDATE and a CTE. CSV and Parquet from a pipe loaded whole, and SQL around bounds answered as before.
