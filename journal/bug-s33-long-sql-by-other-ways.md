# S33: long SQL was cut into tokens unmeasured by the other ways in

**How it showed.** Three statements of commas at once took a coordinator of 512 MiB to 1.7 GiB, over Flight, PostgreSQL, or HTTP with parameters. Three within the limit of 1 MiB took 0.9.

**Cause.** Each looked at the words before the length, and nothing asked for the memory that tokens take.

**Fix.** Each checks the length first, where it knows it. `afford_tokens` asks for that memory, there and before planning.

**Test.** `test_S33_no_way_in_*` in `tests/defects/test_sharing.py`.

**Cost.** A coordinator that is short of memory refuses a statement of many thousand values, as `out_of_memory`.

**Who tried to break it.** Nobody yet.
