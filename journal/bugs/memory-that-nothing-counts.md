# JS02, JS03, JS10: nodes are killed for memory that nothing counts

**Found by.** A model tester of the limits, on one host.

**How it showed.** A `DELETE .. IN` of 27 million rows took a coordinator of 600 MiB to 1,335 (JS02). Each small load into a table of 1,000 columns left 1.3 MiB in a worker (JS03). Sixty first askings of a join took workers of 400 MiB to 640 (JS10).

**Cause.** `keys/merge` lists 32 bytes for each row and reserves none. Open segments are bounded by their number, and not by their footers. Seeks and laying out ask for no memory.

**Test.** tests/defects/test_limits.py, by those ids.

**Open.**
