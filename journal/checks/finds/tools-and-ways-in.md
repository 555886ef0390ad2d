# The operator's tools and the ways in

Tests are in `test_t-tools.py`, and import helpers from tests/defects. Each fails, and passes with `SPARED=1`, which leaves the trigger out.

## OF01 (loss; ops): a few old rows become a daily table's pace, and then one stray row empties it
A table has ten days in a row, and two late rows of 60 and 130 days before. Its retention is 30 days. The next load has one row 90 days ahead. Every other row is deleted, and no jump is shown.
Three rows with wrong years let a stray of a whole year through. Two confirmed pauses of a month let a wrong month through. It lasts until 16 more days have passed.
**Promise.** D13; loading.md, "over twice the table's usual gap". Here nine of eleven gaps are one day.
**Cause.** `usual_gap` in cluster/src/correct/jumps.rs. Commit 1208fcb3 took away the bound by the median, so the second longest gap counts however rare it is. Gaps of rows that have expired, and confirmed jumps, count too.
**Test.** `test_OF01_*`.

## OF02 (wrong answer; files): subtotals with a number and a label of their own load as data, even with `--totals skip`
`4199,North,,12345.67` under accounts 4110 to 4150; `6,Sous-total,,12345.67` in a sheet with numbered lines; `North,5 invoices,,12345.67` above its rows. Five of five add up to the cent. All load with no word, and `SUM` is doubled. Without the first column the subtotals are noticed. The release a220714 loads them too, and the cause below is from the code.
**Promise.** D1. loading.md excuses "an id and a day", but these are a code and its label.
**Cause.** `Row::may_sum_over` in lake/src/read/csv/subtotals/row.rs, new in 25ec3053: two changed fields before the key rule a row out. In an outline, the group's own name always counts as one. It would be safer to rule out only a row with a date of its own.
**Test.** `test_OF02_*`.

## OF03 (wrong answer; files): `Sous-total`, `Subtotals` and `Subtotaal` are not known as labels
`North,Sous-total,12345.67` under each group loads as data, with no word. `Subtotal`, `Totals`, `Totaal` and `Total général` are known.
**Promise.** D1. **Cause.** `WORDS` in lake/src/read/csv/labels.rs. It also lacks `Subtotale`, `小計`, `小计` and `소계`. **Test.** `test_OF03_*`.

## OF04 (wrong answer, minor; files): a numeric `--null` mark holds in only some spellings
`--null=-999` takes `-999.00`. But `--null=-99.9` leaves `-99.90` as a value, `--null=-999.0` leaves `-999`, and `--null=-999` leaves numpy's `-9.990000000000000000e+02`. Nothing is said.
**Promise.** D1. **Cause.** `only_adds_places` in lake/src/read/values.rs compares texts, not numbers. **Test.** `test_OF04_*`.

## OF05 (leak, minor; rights): a session that has ended comes back to life
A user loses their groups and tries to sign in, so their old session gets 401. They get the groups back and sign in again. The old session now works again, for the rest of its 12 hours.
**Promise.** sharing.md: it lasts "until its user signs in without one of its groups". **Cause.** `has_former_groups` in cluster/src/access/people.rs looks only at the last sign-in. **Test.** `test_OF05_*`.

## OF06 (leak; rights): a REVOKE does not end the export of a table
A reader begins to export 12 million rows. An admin revokes the table at once. Five seconds later the reader goes on, and the coordinator fetches the rest of the segments for them. A deleted token and `max_queries = 0` do not stop it either.
**Promise.** sharing.md: a running query "fails within a second or so of a REVOKE". D41 covers only the start.
**Cause.** `rows_of` in server/src/http/export.rs checks once, before the first segment. A finished answer that waits for a Flight SQL reader or in a PostgreSQL cursor is handed out too.
**Test.** `test_OF06_*`.

## OF07 (other, minor; rights): somebody who has been shut out still commits
A loader has a transaction open, or a load under way. An admin sets their `max_queries` to 0. The `COMMIT` succeeds, and so does the load, with rows that were sent three seconds later. The load also outlives its token. A REVOKE does stop the load, and a deleted token the `COMMIT`.
**Promise.** sharing.md: 0 "refuses all that they ask for". **Cause**, presumably: neither commit calls `require_not_shut_out`, and a load's token is looked at only once. **Test.** `test_OF07_*`. The case `grant` passes, as a control.

## OF08 (wrong answer, minor; files): a JSON list keeps its file's spacing, so equal lists are different values
The row `{"tags": ["a", "é"]}` is loaded from a compact file, from Python's default and from an indented one. `GROUP BY tags` gives three groups. The line breaks and `\u00e9` are stored.
**Promise.** loading.md: a file as people save it "gives the same table as a clean one". **Cause.** The JSON reader in lake/src/read stores a list's raw text. A change would make old rows differ from new ones. **Test.** `test_OF08_*`.

## OF09 (wrong answer, minor; files): the open span of years `2019-` becomes -2019
A column `year` has `2019-`, `2021-` and `2015`. It loads as whole numbers. A column of `(1995)` is refused as a possible code.
**Promise.** D1. **Cause.** A trailing minus is believed in a whole number with no other sign of an amount. **Test.** `test_OF09_*`.

## OF10 (loss; ops): a backup removes the only copy of a table whose restore is unfinished
A table is dropped by mistake. Its restore is broken off. The regular `backup` into the same folder then runs, says nothing, and removes the table's files. Running the restore again gives "the backup has no table t".
**Promise.** B28; deploy/README.md: a restore that was broken off "is finished by running the same command again".
**Cause.** `back_up` in ballpark/src/client/backup.rs respects a restore only while that holds the lock. `listed` in cluster/src/upkeep/backup.rs leaves out the `unfinished restore` note, which could tell it to refuse.
**Test.** `test_OF10_*`.

## OF11 (leak; rights): replacing every token in one coordinator's file revokes none at the others
After a leak, an admin begins the tokens file again with new tokens. The old ones stay good at a coordinator whose file still has them. If one old line is kept, the rest end everywhere within seconds.
**Promise.** sharing.md and CHANGELOG.md: a line that a running coordinator's file loses ends its token at all the others.
**Cause.** `has.is_disjoint(&seen.ever)` in server/src/revocations.rs, new in 1208fcb3. It is meant, but the manual does not say so, and nothing is logged. **Test.** `test_OF11_*`.

## OF12 (leak, minor; rights): turning sign-in off and on again brings all sessions back
The coordinators run without their `--oidc-` flags, and then with them again. Sessions from before work again.
**Promise.** sharing.md: changing `--oidc-role` signs everybody out, "even if it is changed back". **Cause.** `record_terms` in server/src/revocations.rs does nothing without a provider, since 1208fcb3. **Test.** `test_OF12_*`.

## OF13 (leak; rights): after *Sign out*, the browser's history signs the next person in as the last
Somebody signs in with their company account, signs out, and closes Chromium. Its list of visited pages has `/#token=` with the whole session. Opening that entry signs in as them, with their closed tables, for the rest of the 12 hours. The provider is not asked. A token that is typed leaves no such entry.
**Promise.** sharing.md's grants; the spirit of D107; session.js says that a token "must not stay" in the address.
**Cause.** `finish` in server/src/http/people.rs redirects to the session itself. `replaceState` changes only the tab's Back list. *Sign out* tells no coordinator, so the user's other tabs stay signed in too. A short-lived cookie, or a code that works once, would leave nothing.
**Test.** `test_OF13_*`.

## OF14 (other, minor; clients): if two tabs are at the provider at once, both sign-ins fail
Each is told "this browser began no such sign-in". **Cause.** They share one cookie. The second replaces it, and the first one's refusal erases it (`finish` in server/src/http/people.rs). It was a lead. **Test.** `test_OF14_*`.

## OF15 (loss; ops): a stray row that was loaded before the real ones empties the table
A trial row has a recent date. Thirty days of two years earlier are loaded next, and a retention of 90 days is set. All but the trial row go. In the other order the jump is held.
It is near TC03, but here the stray has one day and a thirtieth of the table's rows. **Promise.** D13.
**Cause.** `first_reckoning` in cluster/src/correct/retention.rs runs `first_day` only on the oldest snapshot with rows. It could also try the present one, and take the earlier day. **Test.** `test_OF15_*`.

## OF16 (wrong answer, minor; files): pandas's default `to_json()` loads as one row
Fifty rows become one, with the columns `id.0` to `id.49`. The load does print them. **Promise.** D1. **Cause.** A lone object of objects is taken for a row of structs. A refusal could name `orient="records"`. **Test.** `test_OF16_*`.

## OF17 (wrong answer; files): a last row of sums loads as data if the first column has numbers
Thirty rows end in `2026,World,` and their sum to the cent. Or a sheet of two columns of numbers ends in both sums. Each loads with no word. With the name first, it is refused.
**Promise.** D1; loading.md refuses "a first or last row that is the sum of the others". W14 excuses only small or round numbers.
**Cause.** `adds_up` in lake/src/read/csv/totals.rs gives up if `is_number_or_date(cells[0])`, and wants a constant year to add up too. **Test.** `test_OF17_*`.

## OF18 (other; files): a ledger's payments are still taken for totals if its date comes after the empty field
`id,customer,product,date,kind,amount`: each payment has its own id, date and kind, no product, and settles the invoices above. The file is refused. With `--totals skip`, which the refusal offers first, all 40 payments are left out. With the date second, it loads.
**Promise.** An ordinary file loads with no flag. **Cause.** `Row::may_sum_over` looks only at the fields before the key. See OF02. **Test.** `test_OF18_*`.

## What held
- 127 saved variants of a CSV and a JSON file: none was misread. Of 822 real data files, 17 were refused with a reason, and the rest differed only in spelling. Of 1,442 rewritten ones, more were refused, and none that loaded was misread.
- 550 random histories of loads, strays, corrections, retention and undo, against a model. 1,000 of `sync`, `--replace`, `--where` and undo. An undo after a crash, and after every disk was replaced in turn.
- Two `sync --every` commands and a loop of exports, through 40 kills and pauses, on both catalogs: 1,794 files, each once.
- Backups beside loads and kills, broken off or on a full disk. Restores that were killed, filled a disk, raced each other or a `sync`, or met a damaged file.
- The upgrade from a220714, in place and from its backup: rows, load ids, files, views, grants and an undo. Also after a crash, with the catalog lost, and after the old program was started again by mistake.
- The runbooks for a lost catalog, a lost worker's disk, retiring, growing and new credentials.
- 66 statements as a reader and a loader, over HTTP, PostgreSQL, Flight SQL and export, showed no closed name or value. Neither role can back up. In Chromium, Back shows nothing after a sign-out.

## Leads
- `--null=-999` now takes `-999.0` too, and CHANGELOG.md does not say so. A synced table then has both meanings. Such a job that is repeated across the upgrade is refused, and told to use another id. So is one with `="01234"` (twice each).
- Polars's Parquet with an Int128 column prints a panic, and is called damaged (once).
- A CSV of one column with decimal commas is refused with advice about a title, not about the comma.
- `retention = '1 year 6 m'` is accepted, and means six minutes more.
- After a session has ended, the console keeps its rows behind the dialog. A copied link's SQL passes to the next user of that tab.

**Not tried:** object stores, Iceberg, long loads across the upgrade, TLS, network cuts, wrong clocks, the runbooks for forks and a full etcd, and systemd.
