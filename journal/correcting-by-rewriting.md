# Correcting rows by rewriting segments

**The problem.** A bad load could not be taken back, short of dropping the table.

| Option | |
|---|---|
| Deletion vectors | Cheap for scattered rows. But every range, count, hot key and outlier of a segment would describe rows that are gone, and every reader would pay. Not built. |
| **Build the segments again, and swap them in one entry** | Statistics are true by construction, and queries have nothing new to know. `6c46227`. |

On 16 million rows in 8 partitions, just after `6c46227`, in core-seconds: the load 12; deleting one row 0.3; deleting 11 million by date 1.3, which is the eight
segments on the boundary; adding a column 5.9. The last is the weak spot. Segments know their columns by place, so it rewrites the table.

**Racing with loads.** Ignoring rows that arrive meanwhile would be snapshot isolation, and simple. But a compaction can merge such rows into a
segment that must be redone, and their load would then be half corrected. So the catalog refuses a correction unless it has examined every row, and it
catches up on the new segments. There are no locks, and loads never wait.

**Undoing a load.** A hidden column with each row's load would work for ever, but would enter every statistic. Dropping the load's segments alone
fails within seconds, once compaction has merged them. Unwinding the merges from the catalog's history needs no new data, and lasts as long as history does.

**Statements as queries.** The expressions of an UPDATE are written out as a SELECT and planned like one. The parser prints `- -id` as `--id`, which is a comment, and
would have cut a DELETE's condition short. So a statement is refused unless it parses the same after being printed.

**Under faults.** The `corrections` scenario, whole, just after `6c46227`: 282 changes acknowledged and 19 of unknown outcome through 11 faults, and 145 readings, with no violation.
It was written by the author of the corrections, so it is no independent check.
