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

A bucket has no locks, and a backup removes the files that no list names. So it holds an object that it rewrites every 2 s, and checks it before it removes or replaces anything.
That alone left a race, which the next section closes.

## A backup that is paused

A holder can be paused between its check and its request, and be taken over. A test that holds back each write of a backup in turn showed two ways to lose by that. Its late `backup.json` took the place of its successor's.
And its late removal took files that the successor had found there and listed, which an `UNDROP` or a `RESTORE` had brought back.

S3 and Azure take `If-Match` and `If-None-Match` on a write, and Google's store a generation. The `object_store` crate offers those, and no condition on a removal.

**Lists and the lock** are now written only over what their writer read. That is not enough by itself: a late list is accepted until its successor has written one, and the successor used to begin by removing unlisted files, which are just that list's.
So in a bucket nothing is removed before the backup's own list is in. If a late list gets in first, the successor follows it with its own. The price is that what failed backups leave stays until one succeeds.

**A removal** can arrive at any later time, so the name that it has in hand must never be relied on again.

| Option | |
|---|---|
| Look once more before writing the list | This was the first design. It only narrows the race. |
| Remove only what the cluster can never bring back | No notice is needed, but `--keep-days 0` would keep a dropped table for a day, and a catalog can be rolled back. |
| Copy each file aside before removing it | It copies every pruned byte, and clearing what a killed backup set aside is the same race again. |
| Write a notice first, and have a successor that needs a named file fail | A draft did so. Nothing tells a kill from a pause, so the notice of a killed backup failed every later one. |
| **Write a notice first, and have that successor write a spare under a new name** | Two more small requests for each backup that removes files. A restore looks for a spare only if the file is missing. |

The lists keep their format. A successor writes the usual name too, so an earlier release can restore its version unless the late removal did arrive.

**Stores without conditions.** Some refuse the headers, and some ignore them. So a backup that has taken the lock makes two writes that must be refused, and stops with a message if either is not.

**What is left.**

- A killed removal's notice stays in `removals/`. It may be deleted while no backup runs or is paused.
- Later fixes: [a missing reply or a late list](bugs/a-missing-reply-pruned-a-version.md), [a removal that timed out](bugs/a-removal-that-arrived-late.md), [a wrong clock](bugs/one-clock-pruned-a-backup.md) and [an earlier command](bugs/an-earlier-command-pruned-versions.md).
- A list goes in one request, since the crate has no condition on an upload in parts. A very long one on a slow link needs a higher `AWS_TIMEOUT`.
- All this ran only against a mock of S3.

## Does the time fall with the workers?

`tests/bench_versions.py bucket` has 256 small files, and a local mock of S3 that holds each request for one for a second. These are single runs of a quick build, on three cores of a machine under a load of 125.

| Workers | Backup | Restore |
|---|---|---|
| 2 | 9.1 s | 35.0 s |
| 4 | 7.0 s | 26.6 s |
| 8 | 7.1 s | 19.3 s |

**That does not show a backup's time falling.** Up to eight workers share one allowance of requests at once, that of repair, and the mock limits each request and not each worker's link. Only beyond eight do the requests grow with the workers.
A restore has four readers on each worker, so its waiting alone would be 32, 16 and 8 s. The rest is probably the building of segments on crowded cores. Neither has been run on separate machines, or against a real store.
