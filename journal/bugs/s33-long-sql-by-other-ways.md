# S33: long SQL was cut into tokens unmeasured by the other ways in

**How it showed.** Three statements of commas at once took a coordinator of 512 MiB to 1.7 GiB, over Flight, PostgreSQL, or HTTP with parameters. Three within the limit of 1 MiB took 0.9.

**Found by.** The engineer who tried to break [an earlier fix](s33-export-of-long-sql.md).

**Cause.** Each looked at the words before the length, and nothing asked for the memory that tokens take.

**Fix.** Each checks the length first, where it knows it. `afford_tokens` asks for that memory, there and before planning.

**Test.** `test_S33_no_way_in_*` in `tests/defects/test_sharing.py`.

**Cost.** A coordinator that is short of memory refuses a statement of many thousand values, as `out_of_memory`.

**Who tried to break it.** A third engineer, who did not write it, sent 24 statements of 150,000 or a million commas at once, as HTTP and PostgreSQL queries, in COPY, SET and GRANT, and to `pg_catalog`. A coordinator of 512 MiB reached 472. Flight was not tried.
