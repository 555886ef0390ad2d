# Files: 8fe7e5b5, d35f4735, ae6db14d, ad4d142d, b59f959c

Nine finds, FC01 to FC09. FC02, FC04, FC05 and FC06 are regressions: their tests pass on the last release. On the new code 24 cases fail and 6 controls pass.

## What held
- Fourteen syncs that the last release began, on its own data after an upgrade: folders, a link, `..`, a pattern, `s3://` and `s3a://` on a mock, odd keys, local and remote Delta, Iceberg. All were in step, and their sums were right after new files, a Delta checkpoint and deletions. The source of one object was rightly refused once that object was gone.
- Twelve kinds of odd value after 70,000 rows of CSV or JSON gave a fitting type or a refusal. Only types and counts were checked.
- One file with rows among 199 empty ones. Following a folder or a Delta table down to no rows.
- Four files of 90,000 to 200,000 rows with empty keys and sparse, signed or heavy-tailed amounts load with no flag.
- `variants`, 102 forms of one CSV and one JSONL: no misread or crash. `value-spaces` and `separator-rows` are refused with their flags, as the manual says.

## Changed tests (by reading)
- as_saved.rs: its clean reference is now `1.2`, since `1.200` beside `950` is now refused. It asserts the same value and adds two cases. As strict.
- FA38 in test_sync.py: 39 rounds of a free race became one forced race at publication. Surer for that moment, but narrower: two running syncs no longer meet at any other step. Keep both.
- `test_a_word_for_totals_may_be_an_ordinary_value`: keeps its case and adds two. Stricter.

## Leads
- New refusals that are recorded as costs or in the manual: `2026-03-01 08:00-05:00`, a list with its own header as a value, a first row of `---`.
- In both releases, `Paris,Total,1.79` under `Paris,Shell,1.81` is refused, and dropped by `--totals skip`, though it adds up to nothing.
- A table that the last release made has no findings, so presumably its empty VARCHAR columns and its currencies stay unchecked.
- The README's known issue on a total on top of a large file looks out of date.
- Not tried: `sync --every` under faults (issue 52 part 5), turns to load, `read_csv` on the embedded cluster, Azure, Delta's column mapping or a half-staged load across the upgrade, and random histories of undo.

## FC01: one missed subtotal hides every later subtotal and the grand total (wrong answer)

**Promise.** D1, D74; issue 50 part 10.

**How it shows.** A sheet has subtotals like `A,,155` and a grand total `,,575`. It is refused with the advice `--totals skip`. If one group has a single row, or a sum of 100 or less, that flag leaves out only the subtotals above that group. All the later ones and the grand total load: SUM is 1570, not 575. If such a group comes first, the file loads with no flag, at three times its sum. With larger groups it is right.

**Cause.** `judge_subtotal` (read/csv/totals.rs) lets `file_has_totals` count only for a row with a label. A missed row starts no new group (`group_starts` in records/summing.rs), so every later candidate is compared with a sum that has the missed group and its subtotal in it. A group could start where its keys change.

**Last release.** It loads all these totals. The fix is incomplete.

**Test.** `test_FC01_*` in test_files_finds.py.

## FC02: REGRESSION: ordinary files with some empty keys are refused as totals, and `--totals skip` drops the real row

**Promise.** D1, D71; issue 50: an ordinary file must load with no flag.

**How it shows.** 500 orders `customer,amount`, a fifth with no customer, at prices of 50 to 250 in steps of 50: 4 of 100 random files are refused. With `region,rep,amount` and 1 to 3 items at 59.99: 7 of 100. One `Ann,100 / Bob,100 / ,200` near the top is enough, though a hundred other rows with no customer add up to nothing. `--totals skip`, the first advice, drops that order. Also `Colgate,Colgate Total,3.99` under `Colgate,Colgate Max,3.99` is refused, and dropped.

**Cause.** `judge_subtotal` takes any two terms with a sum over 100 for unlikely, and does not weigh the other rows that lack the key. With `names_it`, one equal amount is enough. One rule over the whole file (do most such rows add up?) would mend this and FC01 together.

**Last release.** It loads all 200 files, and keeps these rows.

**Test.** `test_FC02_*` in test_files_finds.py.

## FC03: an undo or a renamed column forgets what loads found (wrong answer)

**Promise.** D1, D68, D73; loading.md: two currencies are refused "in one load or in several".

**How it shows.** Load `$5`, then `$7`. A load of `€9` is refused. Undo the first load, and `€9` now loads beside `$7`. The same happens after `RENAME COLUMN`. Likewise for a column with no values: after either step, 9 and 10 are stored as texts unasked, and MAX is "9".

**Cause.** `Findings::beside` leaves out of a load whatever an earlier load has recorded, so only the first carries it. And findings go by the name of the column, which a renaming does not update.

**Last release.** It has no such check at all. The fix is incomplete.

**Test.** `test_FC03_*` in test_files_finds.py.

## FC04: REGRESSION: `5 €` and then `7 EUR` is refused, and no flag settles it

**Promise.** D1, D71: a refusal names the flag that settles it.

**How it shows.** After a file with `5 €`, one with `7 EUR` is refused as "another currency", even with `--type p=BIGINT`. Both in one load are refused with the advice "load files that differ one at a time", which is now refused too. A table with a column for the currency cannot take `USD,$5` and then `EUR,€7`. The unit even outlasts `DELETE FROM t`.

**Cause.** `hold_to` (survey/earlier.rs) compares spellings, and has no exception for `Origin::Named`.

**Last release.** It loads them one at a time, as its message advises.

**Test.** `test_FC04_*` in test_files_finds.py.

## FC05: REGRESSION: a column that SQL has filled or declared still counts as untyped, and the advice is to drop it

**Promise.** D1; issue 50: an ordinary file must load with no flag.

**How it shows.** Load `k,zip` with zip empty. Fill it by UPDATE or INSERT (`01234`). A file with `94110` is then refused, and the first advice is `ALTER TABLE … DROP COLUMN "zip"`, which would destroy those values. It is also refused after DROP COLUMN and an explicit `ADD COLUMN zip VARCHAR`. `--type zip=VARCHAR` settles it.

**Cause.** Only a load of files records `Finding::Settled`. Nothing looks whether the column has values by now, or is another column of that name.

**Last release.** It loads them.

**Test.** `test_FC05_*` in test_files_finds.py.

## FC06: REGRESSION: a list of one column with an early NULL is refused as having a title

**Promise.** D69, D71; issue 50: an ordinary file must load with no flag.

**How it shows.** `Full name / Ann Lee / "" / Cy Doe / Di Fox` (`""` is how pandas writes a NULL there) is refused, and so is an empty line in that place. The first advice, `--skip-lines 3`, would drop real names. A header `# of items` is refused if the first value is `NA` or a text.

**Cause.** `require_no_title` (read/csv/layout.rs, ad4d142d) takes up to three lines with a space in each for a title, a quoted empty field for a gap, and any line that starts with `# ` for a comment.

**Last release.** It loads them.

**Test.** `test_FC06_*` in test_files_finds.py.

## FC07: what GROUP BY ROLLUP writes loads as data with no flag (wrong answer)

**Promise.** D1, D74; loading.md: "a row that lacks a key and has the sums of its group" is refused.

**How it shows.** `year,month,kg` with `2025,,155`, `2026,,482` and `,,637` gives SUM 1911, not 637. So do text keys whose missing value is spelled `NULL`. Subtotals with a column of averages beside the sums give 1274.

**Cause.** `last_lacks_a_key` wants an empty cell and, after the first field, a key that starts with no digit. With no label, every amount must be a sum. The grand total is then compared with rows that include the subtotals.

**Last release.** The same.

**Test.** `test_FC07_*` in test_files_finds.py.

## FC08: a partition of a Spark sink loads uncommitted files

**Promise.** loading.md: the files that `_spark_metadata` does not list are left out.

**How it shows.** `load t sink` leaves the uncommitted file out. `load t sink/day=1`, `sink/day=1/*.parquet`, and a pattern that the shell has expanded, load it: SUM 11, not 1.

**Cause.** `folder::matching` finds logs only under the folder that is searched. Those of Delta are looked for above it too.

**Last release.** It loads them by every route. The fix is incomplete.

**Test.** `test_FC08_*` in test_files_finds.py.

## FC09: an undo takes two loads of standard input for one file (minor)

**Promise.** D11.

**How it shows.** `load t -`, a mistaken `load --replace`, and `load t -` with other rows. The undo of the replacement is refused: "the rows of standard input would come back, and load … has brought that file again". The advice is to undo the later load, whose piped rows may be gone.

**Cause.** Every pipe is recorded under one name, and `correct/files.rs` compares only names.

**Last release.** The same.

**Test.** `test_FC09_*` in test_files_finds.py.
