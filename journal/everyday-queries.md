# Everyday queries

## The problem

Nobody had timed the queries with which people look at a table. The latest 100 rows, a bare `LIMIT` and one row by its shard key each took 20 to 40 times DuckDB's processor time,
and at 4 billion events a list of 3,300 keys took 49 s. They all read every segment, and `id = 417` was a test of a range, which is never sought.

## What was tried

`make bench-everyday SIZES=1e7`, with four workers and 32 partitions. The build is the lightly optimised one, on which `SELECT 1` takes 6 core-ms, and the host's load was 200 to 300.
Each cell is core-ms, as the median of three turns. The first and last columns were run alternately three times, and the middle one once.

| | Before | Fewer segments, and the sort key first | And no workers for a seek, and small parts | DuckDB |
|---|---|---|---|---|
| The latest 100 rows | 390, 443, 383 | 159 | 180, 166, 165 | 10 to 12 |
| The dearest 100 of one mode | 344, 339, 344 | 174 | 210, 194, 186 | 268 to 284 |
| `LIMIT 100` | 88, 86, 94 | 62 | 14, 13, 13 | 3 to 5 |
| One row by its shard key | 56, 59, 53 | 35 | 14, 12, 10 | 1 to 3 |

**The wrong guess** was that leaving out segments would do. One segment was still enough to enlist every worker, each of which opens a sandbox, and a `LIMIT` read 131,072 rows of it at once.

**A bound that tightens as the sort runs**, which DataFusion has, was not built. It does not cross the network, and a fragment's checkpoints would depend on it.
A subquery for the bound needs nothing new: its value is written into the plan, and becomes a range that the scan tests on encoded rows.

## What stands in the way

- **The latest rows** are 15 times DuckDB's. This table is too small to be cut into bands of time, so the segments' ranges rule out nothing, and the whole column goes through a sort at 15 ns a row. A first bound from one segment would spare most of that.
- **`MIN` and `MAX` of the time** take 106 for 17, though the catalog has both. **A top 10 of many groups** takes 1,216 for 255. Neither was touched, nor were casts, windows, exports, large results and loading.
- Only HTTP was timed.
