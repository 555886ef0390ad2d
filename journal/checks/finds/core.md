# The core: finds, what held, verdicts and leads

Each find has its own file, and a test in `test_core_finds.py`, on unchanged processes. All 17 cases fail, and all pass with `SPARED=1`.
RB01, RB02, RB05 to RB08, RB12 and RB15 need root; the cuts need `nft`, and RB12 a loop device. The hangs take about a minute to fail.

| Id | Kind | What happens | Promise |
|---|---|---|---|
| RB01 | other promise | A full disk cannot be freed by DROP TABLE after refused INSERTs | D15 |
| RB02 | hang | A load hangs when the embedded catalog's disk is full | D15, D83 |
| RB03 | lost data (within the letter of D11's exception) | A retention makes a bad --replace final within seconds | D11, B28, D100 |
| RB04 | wrong answer | A load that was undone is put back by its own retry | D11, B8, D10 |
| RB05 | hang | Upkeep stops while its leader is cut off from up to half of the workers | D19, D13, D66, D50 |
| RB06 | other promise | An export of a table does not move from a coordinator that is cut off | D58, D50, B15 |
| RB07 | hang | A projection stays at 0% while one worker reaches no other | D19, D50 |
| RB08 | hang | A load hangs on a coordinator that the workers cannot call | D58, D38, D15 |
| RB09 | lost data, rare | A long DELETE of nothing makes an undo impossible | D11 |
| RB10 | other promise, minor | IF NOT EXISTS and --merge-schema fail beside their twin | D70, D9 |
| RB11 | lost data, minor | An empty load_id is an id | B5, B28 |
| RB12 | lost data, of the audit log | A cut of power loses more of query_history than the last quarter second | D46 (beyond W05) |
| RB13 | hang | One user's slow loads shut out all other loads and INSERTs | D15, and the spirit of D115 (W36 is only about their memory) |
| RB14 | lost data | A DELETE before a Flush stays when its batch fails | D100, D37 |
| RB15 | other promise | A reader loses its files while the coordinators are cut off from each other | D62, D10 |

## What held

No storm lost an acknowledged row of a user's table, or gave a wrong exact answer.

My checker has four writers on one table, with a retention and a projection. They load, update, delete, undo, and send PostgreSQL batches that fail.
Each load's rows are a register. Every exact answer must show a value that was possible while it was asked, and a change that was called failed must not show.
An empty answer, planted in each run, was caught. A first run is left out: my client mishandled a broken stream.

| Fault | Runs | Faults | Changes | Answers | Violations |
|---|---|---|---|---|---|
| Cuts of power, to one to three nodes or all. Each node has its own ext4 image, shut down with no flush. Both catalogs. | 2 | 41 | 2,059 | 703 | 0 |
| The same disks fail under running nodes, which are restarted up to 5 s later. Both catalogs. Only etcd members exited. | 2 | 22 | 1,205 | 668 | 0 |
| Random cuts: drops, resets, replies only, 10% loss. On etcd. | 1 | 12 | 788 | 424 | 0 |

- **The earlier checker with ten new kinds of cut during queries**, on both catalogs: workers all apart, in halves, one pair; coordinators apart; crossed; resets; 15% loss; large packets lost; no new connections; a short blackout.
  28 faults, 329 changes, 793 queries, 89 resumes. The lowest coverage was 96.6%. Four queries had no end within 30 s: see the first lead. No other rule was broken.
- **Undo against a model** (DuckDB replays all changes that stand): random loads, replacements, corrections, renames and undos. 1,360 comparisons and 182 undos agreed; 51 undos were refused as corrected since, and those refusals were not judged.
- **Ten shapes of query under four lasting cuts** all reached the right exact answer.
- **Loads, an update, an undo, a copy, an export, a backup, a projection and a retention** all went through with: one pair of workers cut; one worker unable to call coordinators; coordinators apart; two etcd members apart; the folder of a running worker or etcd member removed; that of a coordinator removed.
- 28 spellings of a retention, up to 200,000 years, were refused or kept the right rows. No change got through under EXPLAIN or WITH. Eight UPDATEs at once lost none.

## Verdicts

*Held* means only that these checks found nothing. Known bugs were not run again, and are not counted.

| Verdict | Promises |
|---|---|
| Broken | B5 (RB11), B8 (RB04), B15 (RB06), B28 (RB03, RB11), D9 (RB10), D10 (RB04, RB15), D11 (RB03, RB04, RB09), D13 (RB05: it does not run), D15 (RB01, RB02, RB08, RB13), D19 (RB05, RB07), D37 and D100 (RB14, RB03), D38 (RB08), D46 (RB12), D50 (RB05 to RB07: no wrong answer), D58 (RB06, RB08), D62 (RB15), D66 (RB05), D70 (RB10), D83 (RB02: the code of the error) |
| Held under cuts of power | B2, B3, B7, B26, D12, D18, D55, D57, D116 |
| Held by the earlier checker, under the new cuts | B1, B4, B6, B9 to B11, B13, B14, B16 to B18, B20 (streams only), B23, B24, B27, B29, C2 to C6, C9 to C13, C16 to C25, D3 to D7, D14, D17, D20, D21, D23, D24, D26 to D30, D34, D36, D41, D43, D51 to D54, D61, D92, D120, D129 (slowly) |
| Not checked | All others. Among those of the core: B12, B19, B21, B22, B25, D16, D56, D59, D60, D64, D98, D99, D103, D117, D118 |

## Leads

- Queries are slow to get round a cut. With workers apart or in halves, joins took 21 to 32 s, where D129 speaks of 12. With one worker's large packets lost, exact-only queries took 41 s, and loads, UPDATEs and CREATE TABLE AS had not ended after 50 s.
- SA04's cut also holds up UPDATE and the retention. A worker that can be called but cannot call kept a projection from being built for 55 s (once).
- `ballpark undo` fails with `catalog_unavailable` at a coordinator that is cut off from etcd, and tries no other (once).
- By the code, a DELETE that matches nothing is not recorded if the replacement before it ages out while its undo is under way. The undo would then bring back rows that the DELETE should have taken.
- By the code, a slow coordinator can lose every race for the next version to a busy one (`append_if` has no limit).
- By the code, RB05's leader takes a well, retiring worker for away, and may dismiss it with the last copies that an undo needs.
- By the code, `ballpark export` does not sync the folder of its file, so a cut of power just after it may lose the file.
- ext4 commits its whole journal at any `fsync`, so these cuts of power could miss a folder that is not synced. They tear no sector.
- Not tried: running out of file descriptors (`prlimit` on a node was refused here), hard limits of memory, and more than five workers.

## RB01: A full disk cannot be freed by DROP TABLE after refused INSERTs

**Kind:** other promise. **Promise:** D15.

**How it shows.** The one disk of a `cluster up` is full. A PostgreSQL client goes on sending INSERTs, each rightly refused. The 257th gets 40003, though nothing was loaded. `DROP TABLE` then fails with `outcome_unknown` after 10 s, and the table stays. 256 views do the same. By the code, a checkpoint gives the room back once the entries are older than the history (15 minutes); that was not waited for.

**Cause** (from the code, under `crates/`). `changed_nothing` (server/src/postgres/transaction.rs:326) does not know that `disk_full` changed nothing, so each failure commits an entry to settle the load (cluster/src/correct/take_back.rs:65). The spare MiB is lent to any entry (`append` in catalog/src/log/embedded.rs), so none is kept for a DROP and its sweep.

**Repeated:** 5 of 5. **Trigger left out:** After 10 refused INSERTs the table is dropped.

**Test:** `test_core_finds.py -k RB01`; `SPARED=1` leaves the trigger out.

## RB02: A load hangs when the embedded catalog's disk is full

**Kind:** hang. **Promise:** D15, D83.

**How it shows.** Only the catalog's disk is full. About 235 INSERTs use up its spare room. The next says `running` for as long as was waited (45 to 50 s), and gets no `disk_full`. By the code it ends after about 7 minutes with `outcome_unknown`.

**Cause** (from the code, under `crates/`). `contend` (catalog/src/catalog.rs:418) gives up early only for `catalog_full`, and turns `disk_full` into `outcome_unknown` after 10 s. `patiently` (cluster/src/load/delivery.rs:462) repeats that 40 times.

**Repeated:** 4 of 4. **Trigger left out:** With room on that disk, 300 INSERTs go in.

**Test:** `test_core_finds.py -k RB02`; `SPARED=1` leaves the trigger out.

## RB03: A retention makes a bad --replace final within seconds

**Kind:** lost data (within the letter of D11's exception). **Promise:** D11, B28, D100.

**How it shows.** A table of 1,000 rows has a retention. A wrong `--replace` brings 10 rows, one of them dated 1970. The retention deletes that one within 5 s. `undo` is then refused with `cannot_undo`, and the 1,000 rows cannot be had back, though the history has them. Likewise a PostgreSQL batch with one old row, which fails 7 s later, keeps its other rows and gets 40003 (seen once).

D11 excepts a load whose rows 'have been corrected since', and the manual lists retention among corrections. But nobody sent a correction, so the 15 minutes of undo become 5 seconds. It is not RA01: the limit does not move.

**Cause** (from the code, under `crates/`). cluster/src/correct/replay.rs:106 refuses whenever a later rewrite matches the load's rows, even a plain deletion, which takes nothing from an undo. A fix of RA01 should cover both.

**Repeated:** 4 of 4. **Trigger left out:** With that row dated like the rest, the 1,000 come back.

**Test:** `test_core_finds.py -k RB03`; `SPARED=1` leaves the trigger out.

## RB04: A load that was undone is put back by its own retry

**Kind:** wrong answer. **Promise:** D11, B8, D10.

**How it shows.** `ballpark load --load-id x` commits, and its reply is lost. `ballpark undo t x` is acknowledged. The same command, still running, tries again, and the rows are back. No order of the one load and the one undo gives that. The window is the client's time to retry: seconds for the command, and any time for a client that follows http.md.

**Cause** (from the code, under `crates/`). `require_not_overtaken` is there for this case, but is given the version at which this attempt began (cluster/src/load/delivery.rs:92, :373), and not the request's `since`.

**Repeated:** 3 of 3 by the command, and once over HTTP with `table_id` and `since`. **Trigger left out:** If the reply arrives, the load stays undone.

**Test:** `test_core_finds.py -k RB04`; `SPARED=1` leaves the trigger out.

## RB05: Upkeep stops while its leader is cut off from up to half of the workers

**Kind:** hang. **Promise:** D19, D13, D66, D50.

**How it shows.** Four workers, two copies. coordinator-0 loses two workers; coordinator-1 reaches all, and answers exactly. For all of the 60 s watched, no retention ran, a new projection was not built, and `status` through the sound coordinator called well workers away and segments unreachable.

**Cause** (from the code, under `crates/`). A leader gives way only if over half of the workers are silent (cluster/src/upkeep/mod.rs:139), though its own verdict is already `Move` and it sends its queries away. Losing the holders of one partition is enough to stop it.

**Repeated:** 5 of 5, with two pairs of workers. **Trigger left out:** With no cut, all is done in seconds.

**Test:** `test_core_finds.py -k RB05`; `SPARED=1` leaves the trigger out.

## RB06: An export of a table does not move from a coordinator that is cut off

**Kind:** other promise. **Promise:** D58, D50, B15.

**How it shows.** With the cut of RB05, `ballpark export t` fails when it picks coordinator-0: 'the export broke off: .. unexpected EOF'. The other coordinator is in its list and reaches every copy. Queries get `cut_off` and move; a backup went through.

**Cause** (from the code, under `crates/`). The 200 is sent before any segment is fetched, and `rows_of` (server/src/http/export.rs:153) neither waits nor asks for a verdict. The command tries another coordinator only before the headers (ballpark/src/client/export.rs).

**Repeated:** 4 of 4. **Trigger left out:** With no cut, 20 exports succeed.

**Test:** `test_core_finds.py -k RB06`; `SPARED=1` leaves the trigger out.

## RB07: A projection stays at 0% while one worker reaches no other

**Kind:** hang. **Promise:** D19, D50.

**How it shows.** One worker of four reaches the coordinators but no worker: the cut of SA04. A projection with another shard key stays at `building: 0%` for all of the 200 s watched. Its last line in the log is 'the rows are spooled'. Every segment has a copy on the other three.

**Cause** (from the code, under `crates/`). That worker spools a share which no builder can read. `first_loss` (cluster/src/load/leases.rs:147) asks only whether the coordinator reaches a spool's holder, and `join_segments` (cluster/src/projection/join.rs:139) would give it rows again. SA04's fix, of the choice of builder, would not reach this.

**Repeated:** 5 of 9 single builds; the test, which makes six, 3 of 3. **Trigger left out:** With no cut, six builds take under 5 s.

**Test:** `test_core_finds.py -k RB07`; `SPARED=1` leaves the trigger out.

## RB08: A load hangs on a coordinator that the workers cannot call

**Kind:** hang. **Promise:** D58, D38, D15.

**How it shows.** Connections from the workers to coordinator-0 are dropped, as by a firewall, while its own to them work. An INSERT of one row there says `running` for all of the 45 s waited, and a `ballpark load` had not ended after 50 s. Through coordinator-1 it takes a moment. By the code the first error comes after about 6 minutes.

**Cause** (from the code, under `crates/`). Builders pull the spool from the coordinator. `unless_cut_off` (cluster/src/reachability.rs) looks only at calls outwards, and `patiently` (cluster/src/load/delivery.rs:462) counts 40 attempts, meant as 20 s, of which each now takes 3 s for each worker.

**Repeated:** 4 of 4. **Trigger left out:** With no cut it goes in.

**Test:** `test_core_finds.py -k RB08`; `SPARED=1` leaves the trigger out.

## RB09: A long DELETE of nothing makes an undo impossible

**Kind:** lost data, rare. **Promise:** D11.

**How it shows.** After a wrong `--replace`, a `DELETE .. WHERE i IN (140,000 ids)` deletes 0 rows. `undo` is refused, since 'its rows, or others that lay with them, have been corrected since'. None has, and the replaced rows cannot be had back. The manual names no such limit.

**Cause** (from the code, under `crates/`). A rewrite of over 1 MiB is recorded as empty (cluster/src/correct/replay.rs:37), and SQL within its own limit of 1 MiB can give one.

**Repeated:** 4 of 4. **Trigger left out:** With 100 ids it is undone.

**Test:** `test_core_finds.py -k RB09`; `SPARED=1` leaves the trigger out.

## RB10: IF NOT EXISTS and --merge-schema fail beside their twin

**Kind:** other promise, minor. **Promise:** D70, D9.

**How it shows.** Of two `load --merge-schema` at once with the same new column, one fails with 'the table was dropped or altered meanwhile'. So does one of two `ADD COLUMN IF NOT EXISTS`, and `CREATE TABLE IF NOT EXISTS .. AS` gets `table_exists`. `CREATE VIEW IF NOT EXISTS` and `DROP VIEW IF EXISTS` failed likewise (once each, not in the test). Plain CREATE TABLE and DROP TABLE are right.

**Cause** (from the code, under `crates/`). The clause is judged only while planning (plan/src/statements/write/mod.rs, alter.rs). The later refusal (cluster/src/correct/mod.rs:68, catalog/src/rules.rs) is final, and the statement is not planned again.

**Repeated:** 3 of 3, in each of three forms. **Trigger left out:** One after the other, both succeed.

**Test:** `test_core_finds.py -k RB10`; `SPARED=1` leaves the trigger out.

## RB11: An empty load_id is an id

**Kind:** lost data, minor. **Promise:** B5, B28.

**How it shows.** Two loads of the same rows to `/load?load_id=`, as from an unset variable or http.md's template, are both acknowledged. The second is taken for a repeat, and adds nothing. A lead of ledger.md, now confirmed.

**Cause** (from the code, under `crates/`). cluster/src/load/mod.rs:139 draws an id only for `None`. An empty one should be refused, or be none.

**Repeated:** 4 of 4. **Trigger left out:** With no parameter, both are in.

**Test:** `test_core_finds.py -k RB11`; `SPARED=1` leaves the trigger out.

## RB12: A cut of power loses more of query_history than the last quarter second

**Kind:** lost data, of the audit log. **Promise:** D46 (beyond W05).

**How it shows.** A DROP TABLE is made 8 s before the coordinator's power is cut. The disk, ext4 with default options, survives. `query_history` has no row of it. sharing.md says that a crash loses a quarter of a second. By Linux's defaults up to about 30 s go. After the power storms, the table had 6 and 18 rows for over 1,000 actions each.

**Cause** (from the code, under `crates/`). `History::write` (cluster/src/access/history.rs:144) never syncs the open file or its folder; only `seal` does.

**Repeated:** 3 of 3, and in every power storm. **Trigger left out:** After a plain kill the row is there.

**Test:** `test_core_finds.py -k RB12`; `SPARED=1` leaves the trigger out.

## RB13: One user's slow loads shut out all other loads and INSERTs

**Kind:** hang. **Promise:** D15, and the spirit of D115 (W36 is only about their memory).

**How it shows.** A coordinator has 1 GiB. One loader streams four loads, a row every half second. An admin's INSERT of one row into another table waits until they end (48 s), saying `running`. By the code it takes 2 such loads at 512 MiB and 32 at most, and the loading of `query_history` waits too.

**Cause** (from the code, under `crates/`). A place among the running loads is taken before the body is read, and held for as long as the client likes, with no share for each user (cluster/src/load/mod.rs:136). Exports have such shares.

**Repeated:** 3 of 3. **Trigger left out:** Beside three such loads it goes in at once.

**Test:** `test_core_finds.py -k RB13`; `SPARED=1` leaves the trigger out.

## RB14: A DELETE before a Flush stays when its batch fails

**Kind:** lost data. **Promise:** D100, D37.

**How it shows.** In psycopg's `pipeline()`, `executemany('DELETE ..', returning=True)`, or a fetch after the DELETE, sends a Flush. The DELETE is let in, the next statement before the same Sync fails, and the rows are gone for good. The error does say 40003. PostgreSQL keeps the rows. A lead of ledger.md, now shown with an ordinary driver.

**Cause** (from the code, under `crates/`). `ends_batch` (server/src/postgres/wire.rs:119) takes a Flush for a Sync.

**Repeated:** 3 of 3, and once by a fetch. **Trigger left out:** With no Flush the DELETE is refused with 0A000, and the rows stay.

**Test:** `test_core_finds.py -k RB14`; `SPARED=1` leaves the trigger out.

## RB15: A reader loses its files while the coordinators are cut off from each other

**Kind:** other promise. **Promise:** D62, D10.

**How it shows.** Two coordinators reach every worker and the catalog, but not each other. A slow export runs on coordinator-1, and its rows are deleted. Once the cut has outlasted the history (3 s here) and 30 s, the export breaks off. By the code, a running query would too.

**Cause** (from the code, under `crates/`). Both lead upkeep, and learn what the other reads only by a direct call (cluster/src/upkeep/mod.rs:227). A silent one's readers are forgotten (upkeep/readers.rs), and their files swept. That is the root of W66, but here no node is paused.

**Repeated:** 3 of 3. **Trigger left out:** with no cut the export is whole.

**Test:** `test_core_finds.py -k RB15`; `SPARED=1` leaves the trigger out.
