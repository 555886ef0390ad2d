# Copies, repair, witnesses, sick disks, backup and restore
Commits 0b98633c, f925e9f0, fe579fba, 3f6ca294, 6097c252, e7983c2c.

## Finds
| Id | What | Last release |
|---|---|---|
| SC01 | One cut link: two leaders undo each other's copies and replica set each second | No: regression |
| SC02 | Hanging writes stop the backup and export of readable rows | No: regression |
| SC03 | A resumed restore resets a changed retention, and a confirmed row is deleted | Cannot resume |
| SC04 | A resumed restore takes all readers from views of closed tables | Cannot resume |
| SC05 | `query` and `export` do not pass over a coordinator with a bad disk | Yes (INSERT) |
| SC06 | A worker with only unreadable files is `up`, and after a restart its copies count until a write or the scrub | Has no such state |

## Not done by these commits (read, not run)
- W09 and W10 of part 7: both `[file_system]` cases are still expected failures. W37 has an argument, and no fix. I saw no change for W03 or W04.
- CHANGELOG.md says that the node protocol is 12. It is 13.

## What held
- Upgrade in place, embedded and etcd: rows, load ids, views, grants, projections, retention and time limits.
- The old backup, restored by the new and by the old command. The new command backs up an old cluster. Both go on into the old folder after the upgrade.
- Two runs of three minutes on 5 workers and 2 coordinators, with 40 faults (sick disks, kills, wipes, pauses): 2,372 acknowledged inserts, 601 checks and 601 backups. Nothing was lost, halved or doubled, nor in the final restores.
- Loads, changes, queries, backups and exports beside one read-only, hanging or frozen worker. Writes of rows first wait up to 61 s, as documented.
- Every copy unreadable for over 30 s, then mended: nothing was swept.
- Two leaders, each cut from another worker, under inserts: no segment was seen below two files, and no insert failed.
- A restore that is killed at each of seven requests is finished by a second run, but for SC04. A REVOKE between the runs stands, and a dropped table is restored again.
- A backup's pin outlasts a DROP, a restart of the other coordinator and 1,500 inserts. Long texts export and restore.
- A read-only worker can be retired, and keeps its name against a newcomer. A wiped catalog does not make coordinators stop as retired.

## Changed tests
Only one existing test changed: `test_a_backup_follows_one_whose_version_*` lost its xfail, which is stricter. The new test of W37 asserts the stop, so it shows no fix.

## Leads
- 6097c252 (a full catalog) and 0b98633c (crowded workers) were not exercised, nor was W02.
- A loader's refused `restore DIR TABLE` leaves an `unfinished restore` table (seen once).
- In an upgraded cluster, `cluster add` still omits the `--worker-flag`s (seen twice).
- With one copy and a frozen worker, a join gave no answer in 20 s, in the last release too.
- After `retire`, a worker with a stuck disk was still listed 20 s later. That may be only the history that it holds.
- `Backup::follows` now goes by `witnessed`. Can a coordinator with stale marks record less than was acknowledged?

## SC01: One cut link makes two leaders of upkeep undo each other's work for as long as it lasts (REGRESSION, e7983c2c)
**Promise.** Issue 52: one sick link stops nothing, and "no retry is endless and silent". No row was seen lost.
**How it shows.** 5 workers, 2 coordinators, `--away-seconds=3`. Only coordinator-0 cannot reach worker-2. Once that is away, the idle cluster commits six
entries a second (snapshot 35 to 335 in 50 s). Each second coordinator-0 strikes worker-2 from all its segments and from the catalog's replica set,
and coordinator-1 puts it back: each logged "repairing" and "new replica set" about 54 times in a minute. `status` shows nothing amiss.
**Cause.** `AskLeader` now tells the junior to lead once the senior `is_long_outdone`, but the senior's own `keep_up` yields only to a senior. So both run
repair and `tend_mirrors`, with opposite views of who is away. An outdone leader should stop, or at least move no copies and no witnesses. Mind the case in which both are outdone.
**Last release.** No: it moves the copies once, and stays at snapshot 13.
**Test.** `test_SC01_*`.

## SC02: A disk whose writes hang now refuses sound reads, so its rows cannot be backed up or exported (REGRESSION, fe579fba)
**Promise.** Issue 48.5, "whatever was loaded can be backed up"; B30.
**How it shows.** Writes hang and reads work (`frozen` of sickness.c, like a frozen file system), in an idle cluster. After 28 s:
- On a worker with the only copy (`--copies 1`, or one worker): `backup` fails with "no holder could send it: the disk of worker-1 does not answer". A query of the same table is exact.
- On the only coordinator, with all workers well, once `status` has made it probe: `backup` fails with "the disk of coordinator-0 does not answer".
- In both, `export` fails with "broke off: cannot reach ..: unexpected EOF", which names no disk.
**Cause.** The new write probe marks the whole disk stuck, and `unless_stuck` now refuses before it tries. `read_piece` only reads, and `file_of` uses the
coordinator's disk only to spill a very large segment. Reads should go by the deadlines of reads.
**Last release.** No: backup and export succeed in both cases.
**Test.** `test_SC02_*`.

## SC03: A resumed restore silently puts back the backup's retention, which deletes confirmed rows (fe579fba)
**Promise.** B28.
**How it shows.** A restore is broken off after `visits` (90 days) is in. An admin sets 900 days, and an older row is inserted and acknowledged. The restore
is run again, as the manual says. It exits 0, the retention is 90 days again, and within 15 s the row is gone.
Likewise, after `DELETE FROM a` between the runs, it prints "Restored 5,000 rows into a" and exits 0, though it passes that table over.
**Cause.** `restore` runs `ALTER TABLE .. SET (retention ..)` for the tables in `are_in` too, whatever has become of them. Setting it only where there is none
would still undo a retention that was removed: set it in the load's own commit, or note that it was set.
**Last release.** Not run. By its code, a second run is refused with `table_exists`.
**Test.** `test_SC03_*`.

## SC04: A resumed restore takes all readers from views of closed tables (fe579fba)
**Promise.** deploy/README.md: "A restore that was broken off is finished by running the same command again" (OA16).
**How it shows.** A closed table is shared by a view with a grant. The restore is broken off after that table is in and before the view is made. The second run exits 0,
warns that the view "reads something of this cluster's own that is closed", and leaves it with no readers. A restore in one go keeps them.
Broken off later, it warns "the view X is not restored: view X already exists" of views that are restored.
**Cause.** The first `close_views` runs again on a resume, and `lending_its_own` takes the tables of the first run for the cluster's own.
**Last release.** It cannot resume.
**Test.** `test_SC04_*`.

## SC05: `ballpark query` and `export` do not go to another coordinator when one has a bad disk
**Promise.** docs/disks.md: "clients go to another coordinator". Issue 52.1: such a node "is passed over".
**How it shows.** BALLPARK_URL has two coordinators, and `status` shows one as `bad disk`. Whenever the command picks that one, an INSERT exits 1 with
"nothing was loaded .. Read-only file system". With a stuck disk, CREATE TABLE AS failed too, and `export` broke off with "unexpected EOF" (each seen once). `load` and `backup` succeed.
**Cause.** Likely, not traced in the client: the error comes after the reply has begun, and such a request is not sent again. A coordinator that knows of its `disk_fault` could refuse first, as for `cut_off`.
**Last release.** Its INSERT fails too. The promise is new.
**Test.** `test_SC05_*`.

## SC06: A worker that can read none of its files is shown as `up`
**Promise.** Issue 52.1: "A node whose disk fails says so in `status`".
**How it shows.** Every open of a segment on worker-0 gives EIO, new copies too. `status` says "3 of 3 workers up" and "6 segments are short of copies, and repair is waiting for a worker",
and names no node. It takes a write to get even that: for 80 s after that worker restarted, idle or under steady queries, no segment was short and it logged no unreadable copy.
The first scrub comes only 600 s after a start (the journal admits that such a file counts until then), so SA06 has that window left.
**Cause.** `Disk::probe` only writes, and `note_unreadable` does not tell `Disk`.
**Last release.** It has no `bad disk` at all. The fix is incomplete.
**Test.** `test_SC06_*`.
