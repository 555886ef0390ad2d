# Testing c49f4f92: private transactions, and a retention's jumps

Eight finds, TC01 to TC08. The 11 cases of test_txn_finds.py fail, and pass with `SPARED=1`, which leaves the trigger out.
**TC01 must be mended before this lands**: plain SQL ruins the catalog for good. TC02 to TC05 lose confirmed rows.
TC01, TC06, TC07 and TC08 are regressions: their tests pass on the last release.

## What held

- 45 scripts of transactions and batches, as admin and as loader, beside the last release: no worse, but for TC01.
- Four writers of two-table batches, some ending in DELETE or a view, for 80 s on etcd, with random nodes killed and paused. All 1,065 acknowledged
  batches were there once, none of 8 refused ones, and 4 that lost their connection were whole or absent. No read saw a half or missed one.
- 292 random batches beside DuckDB, with a projection of a join: own reads, errors, and a last UPDATE or DELETE.
- Two transactions kept open through `grow` from 4 to 16, a crash of each worker, a retirement and a history of 1 s: right counts, and all copies afterwards.
- `undo` across batches with UPDATE, `random()`, DELETE and a rename.
- Backup during a transaction. Restore and restart after one, with its grants and view.
- psycopg, SQLAlchemy, pandas, ADBC, Ibis, JDBC and Flight SQL: a short case each, as in the last release. psql was not run.
- Upgrade in place: a stray row is held afterwards, and an old backup folder can be added to.
- A hold outlasts ADD COLUMN and a rename of the time column. A stray row in a `--replace` is held.

## The changed tests

| Test | Verdict |
|---|---|
| `..drops_no_table_that_somebody_else_has_loaded` | As strict, and wider: three endings. |
| `..drops_a_table_that_it_has_corrected..` | As strict for the new design. |
| `..takes_nobody_elses_correction..` | Stricter on rows, but **looser in one place**: it accepts `DuplicateTable` even when nobody else makes the table. Allow that only if `is_theirs_too`. |
| `..drops_no_view_that_somebody_else_has_made_again_alike` | As strict. |
| test_remnants.py, `xfail` removed | Stricter. |
| commits.rs, two removed and one added | Fair: they tested `settle` and `commit_as`, which are gone. The new one lacks an empty `Together` (TC01). |

**One loss of cover.** No test now demands "not rolled back" or 40003, which is still documented: INSERT, DELETE, Flush, then an error. By hand it says so. Add a test.

## Leads

- Neither `statement_timeout` nor a cancel stops a COMMIT or Sync that waits for a paused worker: 6 s, and 23 s under a limit of 0.5 s. `begin_commit` comes before the copies are confirmed.
- Two racing `CREATE TABLE IF NOT EXISTS .. AS`: the one in a transaction now fails with 42P07.
- JDBC `executeBatch` of 600 rows with a bad 591st keeps 511, in both releases. Its counts say so, but clients.md suggests that a batch is whole.
- An expiry that the last release made is not brought back by an undo after the upgrade.
- In both releases, renaming `pub` away and then `sec` to `pub` makes an admin's view of `pub` lend `sec`. Is that within D110?
- From the code only: while a jump is held, deleting the real rows to load them again moves the reckoning to the stray row.
  And a batch's query may wait for a projection to take in rows that only its draft has.
- Not tried: a rolled-back catalog or a full disk under an open draft, network cuts, wrong clocks, and drafts of thousands of segments.

## TC01 (worst): a batch whose INSERT adds no rows ruins the catalog for good

**Promise.** B28, B15, D50, D52.

**How it shows.** Over PostgreSQL: `INSERT INTO t SELECT ... WHERE <nothing matches>; SELECT 1`. It fails with 40003, and from then on every
request gets 503 `corrupt_catalog` ("the catalog has no entry after N"). After a restart the coordinator does not start. No fault is needed.

**Cause.** `Draft::is_empty` is false for a table with no segments, but `Draft::changes` gives nothing for it, so `offer_draft` commits
`Change::Together(vec![])`. The rules pass it. In catalog/src/history.rs only `take_in` raises the version, once for each part, so an entry
with no parts is in the log and can never be passed. Mend both: write no such entry, and let every entry make a version.

**Last release.** Does not have it.

**Test.** `test_TC01_*`.

**More ways in, all seen.** psycopg's `executemany` of an `INSERT .. SELECT` that matches nothing. And `BEGIN; CREATE TABLE IF NOT EXISTS t ..; COMMIT`
when another client makes `t` meanwhile: the table yields, and nothing is left to commit. The loader role is enough. It is the same on etcd, through
the other coordinator too, and `backup` then fails. The check must go by `changes()`, after `fit_to`, and not by `is_empty()`.

## TC02: a restore deletes every row that a retention was holding

**Promise.** B28, D13, D61; issue 48, part 1 (held until an admin confirms).

**How it shows.** A table has 30 real rows and a stray one, and `status` shows the jump. Back it up and restore it: "Restored 31 rows", exit 0. Within seconds only the stray row is left, and no jump is shown. A restore cannot be undone.

**Cause.** The restore brings the retention but not the `Reckoning`. With none, `reckon` (correct/retention.rs) begins at `earliest_newest_day`, and the first rows that the restored table ever had include the stray one.

**Last release.** It holds nothing, so the source table is emptied already. The fix is incomplete.

**Test.** `test_TC02_*`.

## TC03: a stray row in the first load of a table still empties it

**Promise.** B28, D13; issue 48, part 1; loading.md ("A table's first retention looks for a jump as far back as history is kept").

**How it shows.** Load 30 days of 2020 and one row of 2024 in one file, into a new table. Whether the retention is set before or just after, only the stray row stays, and no jump is shown. `undo` would take the real rows too. The same file with `--replace`, on a table that has rows, is held rightly.

**Cause.** `earliest_newest_day` gives the newest day of the first load, so `jumps::follow` never sees the gaps before it.

**Last release.** Has it too.

**Test.** `test_TC03_*`.

## TC04: stray rows are a precedent for each other, and empty the table

**Promise.** B28, D13; loading.md (a gap of over a week, and over twice the usual one, is held).

**How it shows.** A daily table with a retention of 29 days gets one load of 36 rows, dated a month apart. Within seconds one row is left, and no jump is shown. With 20 such rows it is held. So the worse the dates of a file, the less the guard holds, and a shorter retention needs fewer.

**Cause.** In `jumps::follow`, `typical` is the median of all gaps, including those ahead that are being judged. Once the wrong days outnumber the kept ones, they set the usual gap.

**Last release.** Has it too.

**Test.** `test_TC04_*`.

## TC05: undoing a load that bridged a held jump does not bring back what expired

**Promise.** D11; loading.md ("Rows ... that expired only because of it, come back").

**How it shows.** Days 0 to 29 are held before a stray row of day 100. A load of days 30 to 99 ends the hold, and they expire. `undo` of that load exits 0, and leaves only the stray row.

**Cause.** `attempt_undo` and `replay` ask only who has a row of the day that the expiry counted from. The stray row has, though without the load the reckoning would never have reached it.

**Last release.** Not run: it holds nothing, and its undo brings back no expired row.

**Test.** `test_TC05_*`.

## TC06: a pause of its coordinator lets the sweep remove the rows of an open transaction

**Promise.** D50 (a pause costs time). Minor: nothing committed is lost.

**How it shows.** `BEGIN; CREATE TABLE t AS ..` on the second coordinator, which is then paused (8 s was enough, with `--history-seconds=1`). The connection survives. COMMIT waits 20 s, and fails with 53000 "the rows must be on 2 hosts, and 0 can take them ... see `ballpark status`", though all workers are sound. By the code, with the defaults it takes a transaction older than the grace of the sweep.

**Cause.** Only the answer of its own coordinator (`InUse`) spares the files of a draft, and the sweep goes on without that answer. At the least, fail at once with a code that says to run the transaction again.

**Last release.** Does not have it.

**Test.** `test_TC06_*`.

## TC07: a copy that commits after a REVOKE of its source is open to all

**Promise.** D111; issue 48, part 2 (the commit checks its conditions again).

**How it shows.** A loader runs `BEGIN; CREATE TABLE copied AS SELECT * FROM payroll`. An admin closes `payroll`, and every other table that is listed. COMMIT succeeds, and every reader can read `copied`, which the admin could not have seen.

**Cause.** `Written::fit_to` checks only the readers of the new name, and only if there was a `closing`. The draft does not record its sources or their readers.

**Last release.** The test passes. There too the copy is open until it is closed, but the admin can see it.

**Test.** `test_TC07_*`.

## TC08: a view commits with another meaning than it was made with

**Promise.** D110; issue 48, part 2 (the commit checks its conditions again).

**How it shows.** `BEGIN; CREATE VIEW v AS SELECT k FROM a WHERE EXISTS (SELECT 1 FROM b WHERE j = z)`. Somebody else runs `ALTER TABLE b DROP COLUMN z`, which would not get past a committed view. Both it and COMMIT succeed. `z` now means `a.z`, and the view gives other rows, with no error.

**Cause.** The ALTER cannot see the draft, and `Draft::changes` checks only that the name of the view is free, not that its recorded meaning still holds.

**Last release.** Does not have it.

**Test.** `test_TC08_*`.
