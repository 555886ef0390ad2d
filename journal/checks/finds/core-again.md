# The core under faults

Tests: `test_t-core.py -k RDnn`. `SPARED=1` leaves the trigger out, and they pass. Paths are under `crates/`.

## RD09: two ancient dates switch off a retention's guard, and one stray row then empties the table (loss, with no fault)
A table has 30 days and keeps 30. One INSERT brings rows of 1970-01-01, 2000-01-01 and a day 670 days ahead, as from three devices with wrong clocks. Within 5 s only that last row is left. Without the ancient rows it is held.
A hold that stands is ended in the same way by a later load of two ancient rows, and **undoing that load does not bring the 30 days back**. One ancient row is enough if the table once had a pause of half the jump. A DELETE that thins the kept days ends a hold too.
**Promises:** B28, D13, D11; loading.md ("over twice the table's usual gap"). TC04 by a near route.
**Cause.** cluster/src/correct/jumps.rs:33-36 takes the second longest of the last 32 gaps for the usual one, and counts gaps between rows that have only just come and are due to expire. `bridged_from` (retention.rs) knows only loads with days inside the gap.

## RD07: a stray row is not held if the rows before it are away just then (loss, with no fault)
`DELETE FROM t` to load the 30 days again, or a `--replace` by a wrongly dated file; the table's only row is 670 days ahead for one pass. The real rows are then loaded and acknowledged, and expire within 5 s. With the stray row before the DELETE, they stay.
**Promises:** B28, D13; loading.md ("stops before an unusual gap"). LC01 with no restore. **Cause.** jumps.rs:29 judges the gap from the last reckoning to the first day only if a jump was held already.

## RD06: an undone load leaves a held jump confirmed, and the rows that the undo brought back expire (loss, with no fault)
Days 0 to 89 are held before a stray row of day 170. A wrong `--replace` brings days 90 to 170, and is undone. Days 0 to 79 come back, and are deleted within 5 s. So it is after two replacements and two undos, and after an undone append that bridged the gap, once the retention is shortened.
**Promises:** D11, B28, D13. TC05 by a near route. **Cause.** cluster/src/correct/undo.rs:83 puts the reckoning back only if an expiry followed the load. A load can move it with none.

## RD02: the copies on a dead disk go on counting, and are not made again (loss, at the next disk)
One worker's disk dies under it: every open and write gives EIO (a real ext4 that is shut down; the test uses sickness.c). `status` shows `bad disk`, but says that 0 segments are short, and none of its copies is made again.
After 11 minutes, and so past the scrub, 8 of 8 segments that queries had read still had one copy, and 4 of 8 in an idle cluster. With `--away-seconds=3` and two copies, wiping a second disk 40 s later lost a segment, just after "Every segment has all its copies". **Promises:** B4, B28, D54, D66; disks.md ("A copy .. cannot be read: it stops counting"). SC06 is about a disk that can write, and is not noticed.
**Cause.** `take_inventory` (cluster/src/copies/mod.rs:292) lists names from the kernel's cache and ignores the failed probe, which starts no check. A check would not help with open segments: `verified_copy` (copies/scrub.rs:93) reads the mapping, so the page cache, and never opens the file again.

## RD03: rows that an undo needs stay on one disk if their next home cannot write (loss, at the next disk)
After a `--replace`, one worker is lost and another is read-only. The table's own segments are copied to the two sound workers. The replaced ones are not. **Promises:** B4, D11; disks.md ("repair .. pass it over").
**Cause.** cluster/src/upkeep/departed.rs:67 picks the homes first, and only then drops those that cannot take a copy, so no next in line is tried. A home without room is dropped likewise.

## RD08: an undo brings back expired rows that its load had nothing to do with (wrong answer)
Days 0 to 99, a load of day 100, a retention of 9 days, which is then ended. Undoing that load brings back days 0 to 90, and not just day 90. With the retention still set they would, by the code, be in answers until its next pass.
**Promises:** D10, D11 ("expired only because of it"). **Cause.** cluster/src/correct/replay.rs:132 leaves the whole expiry out, where it should count it from the newest day that remains.

## RD10: a batch is held back by its own claim, and stops every change of its table for minutes (hang, with no fault)
Over PostgreSQL, `INSERT INTO t ..; UPDATE t ..` (or DELETE) beside eight steady inserters on two coordinators: 5 of 5. In a storm such a batch took 165 s, and other changes of the table up to 98 s. The UPDATE alone goes through at once, and so did the batch beside three inserters on one coordinator.
**Promises:** D15, D100; loading.md ("never for over 32 s at a time").
**Cause.** After four lost races the correction claims its table. `holds_back` (catalog/src/precedence.rs:31) judges each part of a `Together` alone, and the batch's own `Load` has no mark. So it waits out its own claim, races all who waited with it, and claims for twice as long, up to 100 times. By the code, a correction that fails or finds nothing leaves its claim standing too.

## RD01: batches and UPDATEs use up a full catalog's spare room; a batch then hangs, and DROP TABLE fails (hang; RB01 and RB02 by a near route)
The embedded catalog's disk is full. About 250 PostgreSQL batches of INSERTs, or UPDATEs, go through. The next batch hangs (over 40 s), and `DROP TABLE` gets `outcome_unknown` and drops nothing. **Promises:** D15, D83.
**Cause.** `only_adds` (catalog/src/change.rs:228) lacks `Together` and `Correct` (and `Publish`, `Access`, `Projection`, and the `Sweep` that reserves a table's id). `contend` (catalog/src/catalog.rs) still turns `disk_full` into `outcome_unknown`, which `patiently` repeats 40 times.

## RD04: one full worker of four stops every projection (other)
Loads go elsewhere, but a projection stays behind, or at 0% (watched for 100 s), so its queries read the tables and its pending segments cannot be compacted. The documents make only compaction, rebalancing and retirements wait for room. **Promise:** D19.
**Cause.** Its delivery is `optional` (cluster/src/projection/mod.rs:265), which gives up at the first home with no room (load/delivery.rs, `spread`). The full worker is also given rows to spool at each attempt.

## RD05: a retention stops while the leading coordinator's disk is frozen (hang)
Another coordinator and all workers are sound. For the 100 s watched, the leader logged "retention will be tried again: the disk of coordinator-0 does not answer". The test needs root. **Promises:** D13 (it does not run), D50.
**Cause.** Reading a table's days is an exact query, which makes its spill folder first (exact/src/node/allowance.rs, `grant`) and fails on a stuck disk (exact/src/query.rs:259). `AskLeader` (cluster/src/upkeep/mod.rs) ignores the disk.

## What held
- **Nine storms** on 3 to 9 workers and both catalogs: 222 faults, 8,040 acknowledged changes, 4,025 exact answers, exports and restored backups. None lost, doubled or halved a change, or showed one that had failed or been cancelled. A planted lie was caught in each.
  Five writers shared two tables, with a retention and a projection: loads, long loads, batches, corrections, undo, and `sync` beside them.
  Faults: kills, pauses, cuts, cuts of power, old and empty disks and catalogs, and disks that were full, frozen, dead, read-only, flaky or damaged.
  In one storm the small disks filled up, and repair and the projection did not finish (as RD03 and RD04 would cause; not traced).
- The earlier checker, four scenarios with a new seed: no violation. 1,098 steps of undo, replacements, batches and a retention agreed with a model.
- Damaged segments, caches and spills gave no wrong answer. Backups and an export outlasted a cut of power. A rolling restart and a retirement failed nothing.

## Leads, and not tried
- On a coordinator whose disk keeps damaging writes, `CREATE TABLE AS` was still `running` after 120 s (once).
- With ENOSPC now and then on one worker, a window failed for good with `too_large_to_spill` (1 of 12).
- A stale or mistyped `newest_day`, or the reckoning of an ended retention, lets a later stray row empty a table (once each; near RD07).
- An open transaction's rows are not repaired: its COMMIT fails once their disks have been replaced one by one. The catalog's mirror on a dead disk may count as RD02's copies do.
- Not tried: wrong clocks, limits of memory or descriptors, torn sectors, other file systems than ext4, Flight SQL, loads from buckets, renames in a storm.
