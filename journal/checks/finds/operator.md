# The operator's tools: second look

Twelve finds, OB01 to OB12, each in its own file. The 16 cases of `test_operator_finds.py` failed in each of two runs, and passed with `SPARED=1`.
None has been seen to pass with a fix. OB01 needs root and a loop device, and is skipped without. OB08 depends on a plan that takes over 200 ms.
The gravest are OB03, OB05, OB02, OB01, OB07 and OB09. OB03 and OB12 share a cause. OB07 and OB11 take an operator's slip.

## What held

No acknowledged row of a cluster was lost, and no answer was wrong.

| Tried | Outcome |
|---|---|
| 25 cuts of power to all nodes at once, each on an ext4 of its own, on either catalog. 2,900 INSERTs with DELETEs, compaction, sweeps and growth. Seven cuts also lost the embedded catalog, a member's disk or the coordinator's. A cut keeps what the kernel had sent to the device. | Every acknowledged change was there, whole. |
| A storm of 240 s: 13 draws of adding or retiring (alive or dead), 9 full disks with a restart, 6 pauses, 4 losses of the catalog and both coordinators' folders, 3 growths | 3,440 INSERTs were sent. 1,068 answers and 188 restored backups were right. 34 queries and 7 backups got errors; the queries' were not examined, and the backups' were refused connections. |
| A cut of power just after a backup | It was restored. |
| One full disk (ext4, tmpfs) under a whole embedded cluster, with 2,000 refused loads and a restart | Queries and DROP worked. |
| A full disk under only the coordinator's folder | Backup, export and restart worked. |
| 14 rolling restarts under 865 backups, 262 exports and 27 restores | None failed. |
| Growth from 2 to 4,096 partitions while both workers were replaced, with an undo and a resume token | Right; the token worked for the length of the history. |
| Restores of extreme decimals, odd names of tables and columns, and wide, deep and stale views; into a coordinator of 256 MiB and a disk of 6 MB | The same rows. |
| Exports of changes in disguise, and under a user's `until`; cache files with zeros in the middle; a first `cluster up` on a full disk, and again with room | Refused, or right. |

## Seen once, with no test

- One segment with no copy left stops a backup into a new folder, so the sound tables cannot be backed up either. `backup` takes no names of tables.
- `CREATE VIEW` accepts a ninth nested view that no query can read. A restore leaves it out, with a warning.
- On a full disk a worker's first start ended with status 101, a panic, and an empty log.

## Leads, and what was not tried

- Upgrades were not tried: no earlier binary was given, and nothing could be built.
- ext4 commits its whole journal at any fsync, which hides a missing sync of a folder unless it is the last step. Torn and reordered writes, and a cut to one machine only, were not tried.
- After new credentials, a checkpoint has the new signature and the entries after it the old. A catalog that is catching up from empty, and stops just after the checkpoint, should then refuse every mirror as `forged_mirror`.
- An export to S3 uses the store library's default size of part (`upload` in crates/lake), so the limit of 10,000 parts is still untried.
- The unwitnessed sweep under `disk_full`, in the state of OB12, followed by the loss of the catalog.
- A dead worker that is retired, and replaced under its own name before it has left the list, should join as retiring, be removed, and run on unlisted.

## OB01: An export that has succeeded is gone, or is the earlier one, after a cut of power

**Kind:** lost data

**Promise:** B28, D14

**How it shows:** `ballpark export t t.parquet` prints "Wrote N bytes" and exits 0. The power is cut before the file system's next commit (5 s by default on ext4). The name is then missing, or still has the earlier export, with no sign of it. The rows are only in a hidden `.tmpXXXXXX`. A job that archives and then drops the table has no file. Shown on a real ext4 (commit=300), by mounting a copy of its device.

**Cause:** The file is synced, and its folder is not after the rename: crates/ballpark/src/client/export.rs:101. `backup` does both.

**Repeated:** 3 of 3. With a sync of the folder it is there.

**Test:** `test_OB01_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB02: After one backup has filled its disk, no later one succeeds, though it would fit

**Kind:** no backup can be made

**Promise:** D61, D126

**How it shows:** A backup fails with ENOSPC, as a large scratch table was loaded. The table is dropped. Every later backup with new rows fails too, though the old and new snapshots together take 2 MB of 8. The earlier backup stays whole. The dead files have random names among the live ones, so the only easy way out is to delete the sole backup. Passes that end in `snapshot_gone` pile up files in the same way.

**Cause:** Unlisted segments are removed only after a success: crates/ballpark/src/client/backup.rs:87-92. Those in neither the earlier list nor the new one could go before the fetching.

**Repeated:** 3 of 3. Without the failed backup it passes.

**Test:** `test_OB02_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB03: A full disk under the embedded catalog: loads hang, DROP fails, and after a restart no query is answered

**Kind:** hang; other promise

**Promise:** D15, D50, D66

**How it shows:** The catalog's disk is full, and the workers and the coordinator's folder have room. About 250 INSERTs are acknowledged out of `entries.spare`. Then: (a) the next INSERT says `running` (40 s were waited; by the code 40 attempts of 10 s), never `disk_full`; (b) `DROP TABLE` ends with `outcome_unknown`; (c) a coordinator that is restarted never serves, and its clients get neither a line nor a refusal (40 s); (d) `status` is green. It recovers, with the right rows, once room is made by hand.

**Cause:** Any entry may use the room that is set aside for DROP and for starts: crates/catalog/src/log/embedded.rs:142. `contend` gives up at once only on `catalog_full`, so `disk_full` becomes `outcome_unknown` after 10 s, with the turn held (crates/catalog/src/catalog.rs:418), and a load repeats that. A start needs an entry (`enrol`, crates/cluster/src/witness/doubt.rs), and refuses no client while it waits.

**Repeated:** 3 of 3. With room it passes.

**Test:** `test_OB03_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB04: A disk that is out of inodes cannot be freed by DROP TABLE

**Kind:** other promise

**Promise:** D15

**How it shows:** A local cluster's own small tables take the disk's last inode, with bytes to spare. `CREATE TABLE AS` and then `DROP TABLE` end with `outcome_unknown` (No space left on device). By the code a checkpoint needs an inode too, so it does not end by itself.

**Cause:** The spare holds only bytes, and each entry is a new file. `lend` cuts the whole spare away for nothing: crates/storage/src/spare.rs:40-56, crates/catalog/src/log/embedded.rs:202. Mirrors have the same.

**Repeated:** 3 of 3. With more inodes it passes.

**Test:** `test_OB04_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB05: With etcd, a full disk takes the catalog down: no query, and no DROP to free it

**Kind:** crash; other promise

**Promise:** D15, D50

**How it shows:** The members share a disk with the workers, as under `cluster up --catalog etcd` and the systemd units. It is full. The first change that grows etcd's database (the third INSERT in one run) makes members exit with `failed to commit tx`. Queries get `catalog_unavailable`. Members that are started again exit again, so no DROP can free the disk. No runbook covers it. Nothing was lost once room was made by hand. The disk was filled by another file. In one run where loads alone filled it, etcd had free pages, and a DROP went through.

**Cause:** Loads, the cache and spills may take a disk's last byte (crates/storage/src/disk.rs), and nothing is set aside for a member (crates/ballpark/src/node/member/mod.rs), as it is for the embedded catalog.

**Repeated:** 3 of 3. With room it passes.

**Test:** `test_OB05_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB06: `ballpark token` on a full disk locks everybody out

**Kind:** other promise (rare)

**Promise:** D15, D40

**How it shows:** The command fails with ENOSPC, and leaves a part of its line. Every request of every user then gets `unavailable`, even after room is made, until the file is edited by hand. It takes a block's end within the line's name and role, so about one token in 300 on a full disk.

**Cause:** The line is appended in place, and not cut back on failure: crates/server/src/tokens.rs:56. The history's file is cut back.

**Repeated:** 3 of 3. With room it passes.

**Test:** `test_OB06_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB07: A worker that is started on a backup's folder destroys the backup

**Kind:** lost data (an operator's slip)

**Promise:** B28, D65 (another cluster's disk is refused untouched)

**How it shows:** After a disaster an operator gives a worker of the new cluster the backup as its `--data-dir`: it has `segments` and `disk-id`, like a worker's. The worker joins, and the sweep deletes every segment after its grace, a minute by default. `restore` then fails with "No such file". `backup` guards against the opposite slip.

**Cause:** A backup has no `cluster-id`, so it passes for a new disk (crates/cluster/src/membership.rs, `introduction`). Nothing looks for `backup.json` (crates/ballpark/src/node/worker.rs).

**Repeated:** 3 of 3. With an empty folder the backup is restored.

**Test:** `test_OB07_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB08: A restore exits 0 without a view, for the backup's own statement_timeout

**Kind:** other promise (small)

**Promise:** D125

**How it shows:** With `ALTER USER ALL SET statement_timeout`, a view whose planning takes longer than that is left out with a warning, and the exit is 0. Seen with 1 s and 200 ms, and a view of 1,200 columns. Views cannot be restored apart, and a second restore meets the same limit. Projections take the same path.

**Cause:** The settings go in first (crates/ballpark/src/client/backup.rs:210) and bind the restore's own statements. `restore_views` takes every lasting error for a view that was broken before the backup.

**Repeated:** 3 of 3. With no limit the view is restored.

**Test:** `test_OB08_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB09: A backup hangs for good if its coordinator falls silent during the listing

**Kind:** hang: no backup can be made

**Promise:** D38, D50, D61

**How it shows:** The coordinator goes silent, as in a pause, after the headers of `GET /v1/backup` and before the body's end. Shown with a proxy; 330 s were waited. The command holds `backup.lock`, so by the code later backups are refused as `busy`, and a restore waits. It was a lead of operator.md, and is not OA05, which ends after 300 s.

**Cause:** `ask_any` limits only the headers, and `.json()` has no limit: crates/ballpark/src/client/backup.rs:59. `status`, `schema` and the restore's `put(..).json()` have the same shape.

**Repeated:** 3 of 3. Through the same proxy with no silence it passes.

**Test:** `test_OB09_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB10: An export replaces a link instead of its file, and opens a private file

**Kind:** other promise (small)

**Promise:** D14; the mode breaks no written promise

**How it shows:** `export .. link.parquet` says "Wrote", puts a file in the link's place, and leaves the link's file with its old rows for those who read it there. By the code, root's `export t /dev/stdout > f` would replace `/dev/stdout` (not tried). An export over a file of mode 600 leaves one of 644.

**Cause:** The guard follows links (`fs::metadata`) and the rename does not; the mode is always 666 less the umask: crates/ballpark/src/client/export.rs:36, 96-101.

**Repeated:** 3 of 3. To the file's own name it passes.

**Test:** `test_OB10_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB11: A new worker puts out a running one of the same name, which never comes back

**Kind:** other promise (an operator's slip; names are to be unique)

**Promise:** B15, D60, D66

**How it shows:** A worker is started with the name of one that is running, on another host and disk. The systemd unit names workers by the short host name, so `m1.old` and `m1.new` do it. It is admitted, and the running one's copies are struck from the catalog. With a namesake for each holder, queries wait for good, and `status` says that no worker has a sound copy. After the newcomers are stopped `status` shows all workers down, though the originals run. Restarting the originals brings the rows back.

**Cause:** A join is never refused, and the former address is not asked (crates/catalog/src/rules.rs, `Change::Join`; crates/cluster/src/membership.rs, `admit`). One that was displaced is not told (crates/cluster/src/witness/announce.rs:83).

**Repeated:** 3 of 3. With other names it passes.

**Test:** `test_OB11_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.

## OB12: Beside full witnesses, loads take effect and end with outcome_unknown, and so does DROP

**Kind:** other promise

**Promise:** D15: a load on a full disk goes elsewhere or fails with `disk_full`.

**How it shows:** Three workers of five are full. 256 INSERTs go to the other two and are acknowledged. Each later one waits 20 s, is visible, and ends with `outcome_unknown`. `DROP TABLE` ends so too. Two workers were then added: the replica set had not changed after 40 s, and in another run changes worked again after 75 s. No acknowledged row was lost.

**Cause:** As in OB03, a load's entry may use the mirror's room that is set aside for DROP (crates/catalog/src/log/embedded.rs:142). Nothing tells the coordinator that a mirror lives on its spare, so the load is committed first, and the set is not changed until it has no quorum to be changed with (crates/cluster/src/witness/reconfigure.rs:60).

**Repeated:** 4 of 4. With room it passes.

**Test:** `test_OB12_*` in test_operator_finds.py. `SPARED=1` leaves the trigger out.
