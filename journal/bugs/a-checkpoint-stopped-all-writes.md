# JS01: every checkpoint of the catalog stopped all writes

**Found by.** A model tester of the limits.

**How it showed.** With default settings and 30 small writes a second, none was acknowledged for 60 to 90 s at a time, from the 15th minute on.

**Cause.** Three things multiplied.

| Cause | Fix |
|---|---|
| A mirror that was sent a checkpoint replied that it reached only the end of that page, since it had compared no more. The coordinator forgot the rest. | It replies with both its end and how far it compared. The coordinator keeps what earlier excerpts had shown, as far as the mirror still goes. |
| Each waiting writer sent the whole log itself. | Only one at a time sends a worker more than a page. Short sends still go side by side, or a far witness would cost two round trips. |
| Each page of the embedded log looked for every later entry's file. So a start, and a witness's reading of its mirror, grew as a square. | The end is found by an exponential search: under 40 looks for a million entries. |

The embedded log also measured all its files after every 64 entries, to size its spare room. It now measures only the new ones.

**Test.** `catalog/src/tests/mirror.rs` for the causes, and `test_JS01_*`.

**Cost.** The nodes' protocol is 18.

## What else grows with the log

- **A wide table's checkpoint.** Earlier versions were weighed by their segments, so 50,000 of a thousand columns could pass 1 GiB. A segment now counts once for each 8 KiB of its statistics. That was not run at size.
- **About 16 KB for each entry that is kept, and a start that grew as the square of the tables.** [The history now holds few of its snapshots](../a-history-in-little-memory.md), and an entry costs what it changes.
