# Finds in the core

Each test is in `test_t-core.py`, fails on unchanged processes, and passes with `SPARED=1`, which leaves its trigger out. Paths are under `crates/`.

## RF01 (loss; ops): one machine's wrong clock deletes rows while the other machines are silent for some seconds

Three machines. One has the coordinator and a worker, and its clock has been 400 days ahead since they first started. A table of bookings runs from 20 days ago to a year ahead, with a retention of 30 days.
Nothing expires while all answer. The other two workers are then paused for 12 s, which is what a cut of that one machine looks like. 35,400 of 38,500 rows are deleted for good. None was due.
**Promise.** D13, B28, and loading.md: "A clock that is ahead of most workers' is not believed". The caveat needs most clocks to be wrong.
**Cause.** `cautious_time` (cluster/src/clock.rs) takes the median of the hosts that answer, and one is enough. The deletion then waits for the others, and commits with the old `today`. It should need answers from most hosts of the cluster, or count a silent one as behind.
**Test.** `test_RF01_*`.

## RF02 (loss; ops): rows that a batch added and corrected are never repaired, so an earlier load can no longer be undone

A bad `load --replace`. Then one PostgreSQL message has `INSERT ..; UPDATE ..` of the inserted row. Two disks are replaced, one after the other, and `status` shows no short segment in between.
`undo` now fails after 20 s with "no copy of some of the rows can be reached", so the replaced rows are gone. With the two statements sent apart, it works.
**Promise.** D11, B4, D66.
**Cause.** The batch's first segment is in no snapshot, only in `Version::passing`, and a replay needs it. `in_a_table` (cluster/src/upkeep/departed.rs) looks only in the snapshot, so `plan_spares` neither copies nor counts it.
**Test.** `test_RF02_*`.

## RF03 (crash or hang; ops): retiring workers takes an open transaction's rows away, and its queries then wait

`BEGIN; CREATE TABLE t AS ..`. Two workers are added, and the two old ones are retired in turn, and stopped once they have left the list. There is no fault.
A SELECT of `t` in that transaction waits until its `statement_timeout` (40 s was watched). The same happens if disks are replaced one by one, with `status` sound in between. One lost disk, and growth, do no harm.
**Promise.** D60 ("a retired one is emptied first"), B15.
**Cause.** `dismiss_retired` (cluster/src/upkeep/repair.rs) waits for files that the history has, but not for `InUse::uncommitted`. Repair ignores those too. `require_files` (copies/whereabouts.rs) gives up on a file that is gone only once the snapshot is older than the history.
**Test.** `test_RF03_*`.

## RF04 (crash or hang; ops): no projection with a join is built or refreshed while the leader's disk is full

coordinator-0's own disk is full. coordinator-1 and all workers are sound. A projection stays at `building` for the 60 s watched, and its table's pending segments are not compacted.
The leader logs "a refresh will be tried again: the query needs more disk than it may have". With that disk read-only instead, the other coordinator leads and builds it.
**Promise.** D19, D15.
**Cause.** `AskLeader` and `ask_seniors` (cluster/src/upkeep/mod.rs) go by `disk_fault`, for which a full disk is not at fault (disk.rs).
**Test.** `test_RF04_*`. It needs root.

## RF05 (crash or hang; witness): a coordinator that wakes stops its replacement, if that has another name

FD11's fix goes by the name. deploy/systemd names a coordinator after its machine, so a replacement has another. The old one is paused, a new one starts on an empty embedded catalog, and the old one wakes.
No client uses the old one. It catches up from the mirrors, stays in service, and writes an entry of its own. Within seconds the new one, which all workers join, refuses everything with `catalog_forked`. The old one serves on.
That error advises `--trust-catalog`, which would give up what the old one has acknowledged since. Retiring the old name before it wakes avoids all this, but deploy/README.md does not say so. No wrong answer was seen.
**Promise.** D50 ("no fault takes another node down"), D56.
**Cause.** `renounce_if_replaced` (cluster/src/witness/doubt.rs). A serving coordinator that learns of another's start only from a mirror, and not from its own log, does not share that one's catalog.
**Test.** `test_RF05_*`.

## RF06 (loss; ops): an expiry that an undo overtakes still commits, and deletes every real row

A table has days 1 to 30, a retention of 30 days, and one stray later row that is rightly held as a jump. A wrong load brings days 31 to 90. Its expiry is under way when the load is undone.
The undo succeeds. The expiry then commits, still counting from day 90, and all 3,000 real rows are gone. No load is left to undo. The test pauses a worker only to make the expiry last.
**It needs no fault, and the expiry may be long over.** Each pass reckons on the snapshot that it began with, and then plans its DELETE on the newest. So it deletes the rows that an undo has just brought back. With 120 such tables, undone in turn, 20 and 21 were emptied in two runs, and none without the stray row.
**Promise.** D11 (rows that expired only because of the load come back), D13, B28.
**Cause.** After a conflict, `attempt_correction` asks only `Expiry::holds_for` (cluster/src/correct/retention.rs). That compares the table's newest day, which the stray row keeps the same. Neither it nor `Correction::check` compares the day counted from with the catalog's reckoning, which the undo has put back.
**Tests.** `test_RF06_*`: the first is certain, and the second races.

## RF07 (other; files): a load that added a column is refused when it is repeated after two more changes of columns

`load --merge-schema --load-id x` adds `b`. Then `DROP COLUMN a`, an INSERT, and `ADD COLUMN c`. The same command now fails with `column "a" is not in the table`. It is acknowledged if `b` was added by ALTER.
**Promise.** D3.
**Cause** (from the code). `Lasting::remember` (catalog/src/history.rs) wants `receipt.version > since`, but such a load has the very version of its change of columns. So its columns are never remembered.
**Test.** `test_RF07_*`.

## RF08 (loss; ops): undoing two wrong loads, newest first, leaves rows expired that only they made old

No fault. A table has days 1 to 8 and a retention of 7 days. Two wrong loads, of days 14 and 15, come before one pass of the retention, which expires days 1 to 7. Both are undone, the newer first, and both undos succeed.
600 of the 800 real rows stay lost. In the other order all come back. A fuzzer of loads, undos and expiries found it.
**Promise.** D11, B28, and loading.md: rows "that expired only because of it, come back".
**Cause.** The first undo makes the expiry again from day 14 (`recounted`), but nothing records that day. The second asks only whether its load has a row of the recorded day, 15 (`counted_from` in `attempt_undo`, cluster/src/correct/undo.rs), or bridged a gap. So it takes the short way, with no replay. It should replay whenever an earlier undo has made an expiry again.
**Worse, and with no timing,** if one of the two was the table's first load: all real rows stay lost. That is RF09, followed by an undo of its stray load.
**Tests.** `test_RF08_*`, two.

## RF09 (loss; ops): undoing a wrong first load counts its expiries again from a stray row, and no real row comes back

No fault. A table's first load is wrongly of day 100. Days 1 to 40 follow, and expire under a retention of 10 days. So does a later stray load of day 80. The first load is undone.
The table now has only the stray rows. Without the wrong load, day 80 would have been held as a jump, and 1,100 rows kept.
**Promise.** D11, D13, B28.
**Cause.** `recounted` (cluster/src/correct/retention.rs) counts from the newest day that is left, with no test for a jump. Only `unfounded` limits it, and `led_on_from` gives no day for a load before which the table had no rows.
**Test.** `test_RF09_*`.

## What held

- **Nine storms,** with a checker of the tester's own, on 3 to 7 workers and both catalogs. Six writers shared one table, with loads, corrections, replacements, undos and batches. It was renamed every few seconds, and had projections and a retention.
  The faults were kills, pauses, cuts, wrong clocks, retirements, old and empty catalogs, and old, empty, full, damaged, dead, read-only and hanging disks. There were 31 cuts of power, on XFS, Btrfs and ext4.
  No answer, export or resumed query was wrong. Two early alarms were the checker's own, over changes that matched no row. A third took a worker that was away for an unrepaired cluster, it seems: a rerun that allowed for that was clean. One storm ended early on a mistake of its script.
- The checker of promises found nothing with two seeds.
- 366 random histories of loads, replacements, undos, batches and changes of columns gave no wrong row. They found RF07.
- About 1,000 random histories of loads, undos and expiries found RF08, RF09 and the plain form of RF06.
- `now()`, `uuid()` and a session's zone survive a replay. A DELETE outside UTC leaves a projection right.
- Workers that start on each other's disks, or all on empty ones and then their own, lose nothing.
- 200 changes at once left a full catalog room for a DROP. A worker's full, read-only, unreadable or stalled disk stopped no retention or projection.

## Not tried

Wrong clocks on etcd's members or under sign-in, torn sectors, limits of memory, Flight SQL, and long loads or `sync` across a rename.

## Leads

- 13 of 281 histories that may begin with wrong loads lost rows. The one that repeated by hand is RF08. Another did not repeat, and the rest were not traced. Fuzz again once RF06, RF08 and RF09 are mended.
- With 32 busy writers on two tables, a batch that adds to one and corrects the other waited 40 s. Others waited at most 14 s.
- A lost coordinator whose machine reboots takes its name back. Its replacement then tells the operator to stop the replacement.
- A coordinator that starts with its clock in 1970 advises `--trust-catalog`. A worker that does so says that the certificates are not valid yet.
- By the code, an undo of a `--replace` with much older days leaves the reckoning there, so the real rows are held as a jump.
- By the code, a sign-in is dated by one clock (`record_sign_in`). If that is ahead, its user's views lapse late.
