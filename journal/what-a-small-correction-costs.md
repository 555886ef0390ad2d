# What a small correction costs

**The problem.** An UPDATE of one row should take under 50 ms, and took 43 and 77. One of 1,000 scattered rows should cost at most twice as much at ten times the rows.

All runs are of `tests/bench_corrections.py`, with four workers and three copies on four cores of a host at a load average of 100 to 900. Each cell is the median of 40 statements, in one run.

| Events | Files in | One row, ms | 1,000 rows, ms |
|---|---|---|---|
| 10 million | memory | 74, 35 | 119, 79 |
| 100 million | memory | 44, 77, 35 | 225, 240, 119 |
| 10 million | a shared disk | 61, for 73 KiB | 94 |

## One row

It does not grow with the table. Its profile is flat, and 44% of it is the kernel's, mostly waking threads. On a disk it also waits for nine syncs in a row: the builder's file, and then
a file and its folder for each of the copies, the catalog's entry, its mirrors, and the marks.

| Option | Syncs saved | Why it was not built |
|---|---|---|
| Append entries to one file, in the catalog and its mirrors | 2 | Linking a new name is how two coordinators are kept from taking one version. |
| Write the marks in place | 1 | A torn write would lose them, unless the file had two slots. |
| Sync the builder's file while the others fetch it | 1 | A worker takes any file under its final name for whole. |

## Scattered rows

They cost by the segments that they lie in, so the cost levels off only once each row has its own. From 10 to 100 million events it grew 1.9 and 1.5 times.
The coordinator did two things for each segment in vain. It named every mask file again, with its holders' addresses, and it loaded the changed rows as a batch of their own.

| The coordinator's core-ms, at 100 million, in turns, at `opt-level = 1` | Before | After |
|---|---|---|
| A DELETE, which gains only by naming each mask file once | 56, 56, 57 | 49, 45, 52 |
| An UPDATE, which also gains by one batch | 75, 74, 83 | 60, 68, 65 |

The DELETE's median went from 110, 113 and 112 ms to 102, 91 and 102. The UPDATE's did not move beyond the noise.

## The feed

At 100 million events, 300 s of batches of nearly 20,000 keys took 1.06 cores, and 0.81 s a batch at the median. The slowest took 7.1 s and the last 3.1 s, beside a run of tests. The disks peaked at 1.13 times their start.
A query of all rows then cost 0.86 times as much, and one of the last quarter, where nine changes in ten fell, 1.50 times.
