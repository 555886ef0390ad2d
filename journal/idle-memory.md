# An idle node gives its memory back

**The problem.** An idle worker should hold under 40 MB. A fresh one holds 17 MB, or 6 MB without huge
pages, but after a load it kept what it had used. mimalloc purges only while it allocates.

Anonymous memory of a worker, the mean of six, about 30 s after loading 10 million events. One run each:

| | With huge pages | Without |
|---|---|---|
| Nothing done | 279 MB | not measured |
| `MIMALLOC_PURGE_DELAY=0`, so that every free purges | 56 MB | not measured |
| Collecting on one thread when idle | 86 MB | 46 MB |
| Collecting on each network thread when idle (chosen) | 41 MB | 26 MB |

Purging at once puts a system call on every large free, in queries too; collecting when idle costs a busy
node nothing. Huge pages stay on, except in a local cluster with more nodes than cores. There, 1,000 fresh
workers held 6.3 MB and 3 threads each, and used 0.08 cores in all.

## Two things that were never freed

With that, a coordinator still held 150 to 600 MB, and nobody had looked at a worker after *queries*.

- **Threads that block.** Tokio wakes them in turn and ends one after 10 s without a job. A coordinator read its catalog
  twice a second, which kept twenty alive, and only they could return what they had freed. They now end after 200 ms.
- **Ended queries.** The cache that holds them drops what it evicts only some calls later, and was tidied every 15 s.
  By then the collecting had stopped. It is now tidied every 2 s, and collecting goes on for a minute.

MB of anonymous memory, with six workers and 20 million events, at least 30 s after the work. One run each:

| | Before | After (d748109) | Before, no huge pages | After, no huge pages |
|---|---|---|---|---|
| Coordinator, after the load | 327 | 41 | 189 | 23 |
| Worker, after the load | 52 | **27** | 31 | 15 |
| Worker, after the whole mix | 162 | **48** | 133 | 28 |

## What is left after queries

**Still missed, on a few large workers.** At 400 million events, an idle worker of 1,000 held 24 MiB (80 at most), but one of 10
held 119 MiB (5ab241b, `tests/bench_workers.py`). To take that apart, ten workers were restarted on the same data with and without
`MIMALLOC_ALLOW_THP=0`, and looked at 35 s after each step. MiB, as the mean of the ten; one run, at `c10c592`:

| After | With huge pages | Without |
|---|---|---|
| Three exact joins with no lookup | 42 | 15 |
| And the headline, ten times to usable | 57 | 30 |
| And `ballpark verify` | 88 | 57 |

So 15 MiB is the worker, 42 come with the indexes of lookups, and about 30 with huge pages. We saw no sign of a leak. To get
under 40 MB both would have to go, and each is there for speed. An index is kept for an hour, so that the next query need
not wait for it. And without huge pages the same queries, run side by side, took 3%, 13% and 7% more CPU to exact. We chose the
analysts' wait over the idle figure.
