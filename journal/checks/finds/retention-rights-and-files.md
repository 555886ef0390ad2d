# The newest fixes of retention, rights and files

Tests are in `test_s-rights.py`, and import helpers from tests/defects. Each fails, and passes with `SPARED=1`, which leaves the trigger out.
A *regression* passes on the program from before the fixes. Paths are under `crates/`.

## PG01 (wrong answer; files): `--null 00000000` makes every real zero NULL
**Regression** of 4b542ed4. That is SAP's mark for no date. Quantities of `0` and discounts of `0.00` in the other columns now load as NULL. Also, with `--decimal comma`, `--null 9.999` takes the value `9,999`.
**Promise.** D1. **Cause.** `PrimitiveReader::new` (lake/src/read/values.rs) reads every mark as a number, and plainly before it tries the column's notation. A mark with a leading zero is a code, and should match only as a text. **Tests.** `test_PG01_*`.

## PG02 (wrong answer; files): the subtotals of a real `ROLLUP` load as data if it has `MIN(day)` and `MAX(day)`
**Regression** of 7f4ae858. DuckDB writes `region,customer,first_order,last_order,amount` with `ROLLUP (customer)`. All six subtotals load with no word, even with `--totals skip`, and `SUM` is doubled. So do rows like `North,,2026-01-28,Month end,15059.22`.
**Promise.** D1, D74. **Cause.** `Row::may_sum_over` (lake/src/read/csv/subtotals/row.rs) now counts texts after the key. It could count those only if something before the key has changed too, as a payment's id has. **Tests.** `test_PG02_*`.

## PG03 (other; files): ordinary ledgers are refused as having totals
**Regression** of 4b542ed4. Each payment settles the invoices above it. Three forms loaded before, and are now refused: `customer,kind,amount`; `id,kind,shipment,amount`; and FE05's own ledger with days written as `20260128`. The message offers `--totals skip` first.
**Promise.** An ordinary file loads with no flag. **Cause.** `Row` clears `changed` unless `Shape::dates` has a column, and such days count as amounts. `Worded` takes `payment` for a label. The first two follow the new manual; the third does not. **Test.** `test_PG03_*`.

## PG04 (wrong answer; files): one file with `\"` changes how a table's sound CSV files are read, even those that it has
**Regression** of 6f28bdd3. Load `a` has `"\\host\share, old"`. Load `b` has a `\"`. Repeating `a` is now refused as "a different load", with the advice to use another id, which would double it.
A later file loses a backslash with no word, even if its `"say ""hi"""` shows that it has no escapes.
**Promise.** D3, D1. **Cause.** `survey_to` (lake/src/survey/mod.rs) takes `Finding::Escapes` unasked and untold. A doubled quote should overrule it, and a repeated id should be tried without it. **Tests.** `test_PG04_*`.

## PG05 (leak; rights): an old refresh token gives a lost group back
**Regression** of db65a924. It takes a provider whose refresh repeats the claims of its own sign-in, as the tester's mock does. Ada has `hr`, and makes a view of the payroll. She loses `hr` and signs in again, at the other coordinator, or is refused at the same one. Her view stops lending. At the first token's next renewal it lends the payroll again.
The other way round, she gains a group and signs in at the other coordinator. The old token's renewal ends her new session.
**Promise.** CHANGELOG.md: a view "lends by a group only while its author is in that group".
**Cause.** `Gateway::renew` (server/src/oidc/renewals.rs) records every answer as a new sign-in, without end. A renewal should only take groups away, and be dropped once the catalog's sign-in has other groups than it last saw. `finish` also keeps the old token after a refused sign-in. **Tests.** `test_PG05_*`.

## PG06 (leak; rights): somebody who loses every group before the first renewal keeps their session
The earlier program has it too. The provider answers each renewal with `"groups": []`, and the session stays good. With one group left, it ends.
**Promise.** sharing.md: it lasts "until the provider says that its user lacks one of its groups". **Cause.** `has_given_groups` in `ask_again` (renewals.rs) takes an empty list for a missing claim. **Test.** `test_PG06_*`.

## PG07 (leak, minor; rights): a move between two limited groups lifts the limit at the other coordinators
**Regression** of db65a924. `hr` and `interns` both have `max_queries = 1`. One coordinator's file moves Lou from the one to the other. At the other coordinator Lou has no limit, until its file is changed too.
**Promise.** D45. **Cause.** `InForce::authenticate` (server/src/tokens.rs) keeps only the shutting out of a revoked group, and not its other limits. **Test.** `test_PG07_*`.

## PG08 (other; files): a JSON list with half an emoji is refused
**Regression** of f57aaa65. `{"tags": ["a", "cut \ud83d"]}`, as Python and JavaScript write a text that was cut short, loaded before. It now "is not JSON", and no row or flag is named.
**Promise.** D1. **Cause.** `compact_json` (sql/src/dialect/json.rs) decodes each string. It could keep one that it cannot decode. **Test.** `test_PG08_*`.

## PG09 (loss; ops): OF01 stays in a table's first three days
The earlier program has it too. A table has 1,000 rows of days 0 to 2, and one row each of 90, 180 and 270 days before. Its retention is 30 days. One row of day 63 deletes all the others. So it does with two days and two late rows.
**The new unit test `a_precedent_counts_only_while_the_table_keeps_its_rhythm` asserts this very case (run 3). Worked by hand, it fails. The tester could not run it.**
**Promise.** D13. **Cause.** `is_sparse` in `is_due` (cluster/src/correct/jumps.rs): three of the last five gaps are those of the late rows. **Test.** `test_PG09_*`.

## PG10 (loss, minor; ops): a day that is confirmed on an empty table still confirms a later stray
The earlier program has it too. `newest_day = '2022-01-01'` is set while the table has no rows. Thirty days of 2020 and one row of 2021-12-31 come next. All thirty expire. The new test's case `mistyped_when_empty` passes only since its stray is of day 600, and not 730.
**Promise.** loading.md: it confirms "none that come later". **Cause.** `confirmation` (retention.rs) keeps the day if no row precedes it, and `reckon` takes any day within a week of it. **Test.** `test_PG10_*`.

## PG11 (wrong answer, minor; ops): undoing the last day of a confirmed jump brings all the expired rows back
The earlier program has it too. Days 700 to 708 and then 709 follow days 0 to 29. An admin confirms 709, and the old days expire. Undoing 709 brings them back, though 700 to 708 were confirmed too.
**Promise.** D11. **Cause.** `over_confirmed_jumps` (recount.rs) asks only for a row of the very day. PE03 wants that for a stray, so this may have to stay. **Test.** `test_PG11_*`.

## PG12 (other, minor; ops): a table whose days come in runs of nine or more is held as a jump
The earlier program has it too, two runs later. It was first reported here as a regression, wrongly. After six monthly runs of 9, 10 or 14 days, the seventh is held. Runs of eight pass.
**The unit test named under PG09 asserts that runs of 9 and 10 pass. So it should fail here too. Run it.**
**Promise.** loading.md: "its days come in runs of one length". **Cause.** `longest_precedent` (jumps.rs) wants the gap twice among the last 16. **Test.** `test_PG12_*`.

## PG13 (crash or hang, minor; ops): one silent sender holds up its user's other loads
**Regression** of db65a924. The coordinator has 2,000 MiB. A client goes silent 100 KB into a batch of 240 MB, as in a cut. The same user's load of 24 MB waited for all of the 30 s watched. By the code it waits for two minutes, or for as long as a slow sender takes.
**Promise.** clients.md lets such loads wait, but these wait for bytes that have not come. **Cause.** `Reader::take` (server/src/http/load/ipc.rs) takes room for the announced length, and keeps it until `STALL`. **Test.** `test_PG13_*`.

## PG14 (other; files): a `sync` whose filter is no wider fails at each run once columns have changed
**Regression** of 6f28bdd3. A job had `--where "v > 10"`. New files have a column `k`. `--where "v > 11" --skip k` fails with `a flag names the column "k"`. `--where "v > 10 AND k = 'x'" --merge-schema` fails with "there is no column k". After `RENAME COLUMN v TO w`, `--where "w > 10"` fails too. `--follow-deletions` does not help.
**Promise.** B30, D6: CHANGELOG.md says that it stops only for a wider filter. **Cause.** `find_incomplete` (ballpark/src/client/load/filtered.rs) surveys the old files alone, with the new flags. It could survey the new files with them, and with `--follow-deletions` take an error for a change. **Test.** `test_PG14_*`.

## PG15 (other, minor; files): a small price list is refused as having totals
**Regression** of 7f4ae858. `months,price` for 1, 2, 3, 6 and 12 months at 19.99 each. Columns in proportion are counted as separate evidence.
So is the one-row JSON file `{"status":{"200":5,"404":1}}`, as a frame, and since f57aaa65 a column `qty` whose only negative is `1900-`. Each message names a flag.
**Cause.** `own_amounts` (lake/src/read/csv/totals.rs). **Test.** `test_PG15_*`.

## The tests that these fixes changed
- PE10 is less strict. It now tests a retired coordinator and a silent worker, and no longer a replaced disk and a slow worker. The old case passed three times, and could be put back.
- PE09 allows 60 s where it allowed about 5, and stages its crash by deleting the copies.
- PE04 to PE07, PE13, PE14, FE05, FE06, D20, P03, and the tests of tokens, the provider and unfinished requests are as strict as before, or stricter.
- No new test was seen to fail by chance. 93 new, changed and neighbouring ones passed, once each, on busy cores. Those of unfinished requests and of open bugs were only read. See PG09, PG10 and PG12 for two new tests that are wrong or weak.

## What held
- 45 random histories of loads, strays, deletions, confirmations and undos, each beside a twin without the wrong loads. None lost a row. Three differed, each after an undo that was refused as documented. The earlier program left extra rows in three more.
- An undo across renames and corrections. A held jump through a backup and a restore.
- Three storms of kills, stops and replaced disks lost no row of `query_history`, and doubled none.

## Not tried
Rust's unit tests, a real provider, sessions with very many groups, renames under views, etcd, and cuts.

## Leads, from the code
- A renewal with no ID token, which the standard allows, ends the asking.
- Renewals go on after the session has expired, so that user's views may never lapse.
- A `newest_day` in the future may not lift the jump of a table with future rows. Its reply names the date that was given, and not the one that was taken.
