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

**Still missed.** With huge pages a worker is just over the target. A coordinator still held 148 and 245 MB
in the last two runs, and we have not found out why.
