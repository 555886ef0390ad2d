# A backup's place keeps its versions, and may be a bucket

## The problem

A second backup replaced the first, so a nightly job lost a table that had been dropped that day. And every byte passed through one coordinator and one command into one folder.

## Versions

Segments never change, so a version is only a list. `backup.json` stays the newest, which keeps an earlier release's place readable as it is. It is copied to `versions/` before it is replaced, and lists are removed before their files. No order of a kill then leaves a list without its files.

| Rule for pruning | |
|---|---|
| The last N | A job that is retried N times in an hour loses the month. |
| Older than N days | After a pause, or a jump of the clock, the first backup prunes every other. If that one is of a damaged cluster, nothing is left. |
| **Once the *next* one is N days old** | The place always reaches N days back, and always has the one before the newest. |

## Buckets

Each holder writes its own files. The other way to spare the command was to give the workers signed URLs, which would let an admin's request make a worker call any address. So workers use their own credentials, within `--allow-backup`.
That is not `--allow-source`, since every loader may have those places read.

A restore is an import whose files are segments. It so gets the readers' queue, their retries and the new cluster's partitions with no code of its own. Adopting the files as they are would save rebuilding them, but a file holds its own id, and the same cluster may still have it.

A bucket has no locks, and a backup removes the files that no list names. So it holds an object that it rewrites every 2 s, and checks it before it removes or replaces anything. A holder that is paused between that check and its removal could still remove a file that its successor has just found there. The successor looks for all its files once more before it writes its list, which narrows that and does not close it.
One that is paused just before it writes its own list would put that in the place of its successor's. Writing `backup.json` on the condition of its ETag would close the second.

## Does the time fall with the workers?

`tests/bench_versions.py bucket` has 256 small files, and a local mock of S3 that holds each request for one for a second. These are single runs of a quick build, on three cores of a machine under a load of 125.

| Workers | Backup | Restore |
|---|---|---|
| 2 | 9.1 s | 35.0 s |
| 4 | 7.0 s | 26.6 s |
| 8 | 7.1 s | 19.3 s |

**That does not show a backup's time falling.** Up to eight workers share one allowance of requests at once, that of repair, and the mock limits each request and not each worker's link. Only beyond eight do the requests grow with the workers.
A restore has four readers on each worker, so its waiting alone would be 32, 16 and 8 s. The rest is probably the building of segments on crowded cores. Neither has been run on separate machines, or against a real store.
