# Finds in the fixes for witnesses, sick machines and backups

"The earlier program" is the one before 534289e8, 9bb1d767 and 3d7b55cf.

## SG01 (crash or hang; witness): no query of a table ever ends if the workers are over 200 ms away

A REGRESSION of 9bb1d767. A proxy adds 220 ms to the round trip to each of three workers. `status` shows all up, and an `INSERT` is acknowledged.
Every query then says `waiting`, with all partitions unreachable, without end. At 150 ms it ends. The earlier program ends at both.
Promise B15. Cause: `check_read` in `witness/recall.rs` repeats `recall_marks`, which drops every reply that takes over `RECALL_WITHIN`. The repeat needs to wait for the reply.
Test: `test_SG01`.

## SG05 (crash or hang; witness): a replacement worker that is paused for a minute loses its name, and its acknowledged rows stay out of reach

A REGRESSION of 9bb1d767. A silent worker is replaced under its name, and later wakes. The replacement takes loads. It is then paused or cut off for `--away-seconds`, and returns.
The old worker has taken the name back, which struck out the replacement's copies. Both run, `status` shows every worker up, and the replacement logs nothing.
With one copy, queries of those loads wait without end. The earlier program answers at once, and so does this one if the old worker is dead.
Promises B15, B26. Cause: `is_replaced && is_away` in `heed`, `witness/announce.rs`. It should not hold while the successor has a segment's last copy.
Test: `test_SG05`.

## SG02 (loss; ops): a backup deletes the last copy of a table that has taken the name of one left out

New in 534289e8. Table `t` loses a segment. It is rebuilt as `rebuilt`, and a backup saves that and lacks `t`. Then `DROP TABLE t` and `ALTER TABLE rebuilt RENAME TO t`.
If the new `t` then cannot be read, the next backup leaves it out and removes its files from the folder. Under any other name "the earlier backup stays".
Promise B28, and the manual's "an earlier backup stays as it was". Cause: `leave_out` in `client/backup.rs` compares names. It should also refuse if an unread table has a segment that the earlier backup has, or compare ids.
Test: `test_SG02`.

## SG03 (other; ops): nothing is swept while a coordinator is silent, once the leader has restarted

A REGRESSION of 534289e8. A coordinator goes silent with a reader open. The history moves past that snapshot, and then the leader restarts.
A table that is made and dropped after that keeps its files. By the code that lasts for a day, or until the disk is down to its reserve. Without the restart they go, as with the earlier program.
The manual keeps only what that coordinator "was reading". Cause: `LastWord::covers` in `upkeep/notes.rs`: `oldest < history.oldest()` covers every id, also those made later.
Test: `test_SG03`.

## SG04 (other; ops): `cluster add` fails if the workers have one flag with different values

A REGRESSION of 534289e8. With `["--memory", "700"]` and `["--memory", "900"]` in `cluster.json`, the new worker gets a bare `--memory`, and exits.
Cause: `flags_for_a_new_worker` in `local/manifest.rs` cuts between a flag and its value. It also runs on new clusters, whose `worker_flags` is empty and not absent.
Test: `test_SG04`.

## SG06 (wrong answer; witness): a replaced coordinator that reaches no worker still exports an empty table

The earlier program has it too. It is a rest of FD11, whose row now says that such a coordinator only lists old tables. `ballpark export t` exits 0 with no rows, after an acknowledged `INSERT` through the replacement.
Promise B5. Cause: `rows_of` in `http/export.rs` has no `check_read`. Test: `test_SG06`.

## SG07 (other; ops): `cluster up` marks a worker as retired that nobody retired

A REGRESSION of 534289e8. A worker is added while the others are down. The cluster is stopped, and its catalog is lost or rolled back.
`cluster up` then says that the worker "has left the cluster", and starts it no more. No rows are lost, and `cluster start` mends it. The earlier program has it join.
Cause: `admit` in `membership.rs` takes any name that the catalog lacks for retired. Test: `test_SG07`.

## SG08 (other; ops): a worker stays `bad disk` after its unreadable files are gone

New in 534289e8. A worker can read none of its segments. The table is dropped, the files are deleted and the disk is mended. `status` still says `bad disk`, 40 s later.
By the code it lasts until the worker gets a segment or restarts, and keeps it out of the replica set. Cause: `spot_checked` in `copies/scrub.rs`, which does so on purpose. Test: `test_SG08`.

## SG09 (other; ops): the new test W66_TC06 fails, and then hangs

It failed in 8 of 8 runs, on tmpfs and shared cores. Three had its full wait of 120 s, two of those on the newest program. The later table is not swept.
The likely cause is SG03 with no restart: a checkpoint passes the paused reader's snapshot before its note is first read. That is not confirmed.
The test then hangs, since psycopg sends `ROLLBACK` to the coordinator that is still paused. It should resume that one in a `finally`.

## The tests that were changed

- SE03 is weaker. 3d7b55cf dropped the four passing cases that rolled back with links, with the rule behind them. The known issues say so. No case has the witness on a copied folder now.
- SE02 now expects the refusal of a change, and lost its control. It is otherwise stricter.
- T01 no longer removes the workers' marks, but still requires the quorum's own refusal.
- SC06 is as strict. OB05 has 480 MB for 420, and adds a restart. SC05, FD11, D14, the lost catalog's test, the inodes' test and the power test are as strict or stricter.
- D20 passed 2 of 2. Its log line comes 3 s after the coordinator starts, whether or not the workers have asked to join. So it can pass idly on a slow machine, as the sleep could.
- P03 passed 10 of 10. It waits for a passing state, `running`, which a slow reader might miss.

## What held

Upgrades in place after a kill, on both catalogs. A retiring worker on an unmounted disk. A paused coordinator beside restarted workers.
Cold starts of etcd 3.4 with a lost member or database. A restore of a backup that lacks a table.
Four runs of 130 s with kills, pauses and read-only disks: 3,339 acknowledged changes, 129 of them batches, with none lost or doubled.

## Not tried, and leads

Full disks, real network cuts, and etcd after 3.4. SG01 may need only the first three markers to be far away.
