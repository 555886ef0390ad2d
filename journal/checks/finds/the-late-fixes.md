## LG02 (wrong answer; files): a `--null` mark with a thousands separator or a currency no longer matches its number
`--null=-9,999` leaves `"-9,999.00"` as the number -9999, and `--null='$999'` leaves `$999.00` as 999. Nothing is said, and sums are wrong. `--null=-99,9` still matches `-99,90`.
A regression of d89706b9: the program before the fixes stores NULL. The last release stores the number. Promise: `--null` in the loading guide.
Cause: `PrimitiveReader::new` in lake/src/read/values.rs no longer tries `notation.number` if the notation has plain points. The mark `-9999` misses `-9,999.00` in the earlier program too. Test: `LG02`.

## LG03 (wrong answer; files): subtotals with a latest date before their key load as data again
The file is a rollup with the columns `region,day,customer,top,amount`. A subtotal has no customer, and has its group's MAX(day) and MIN(top). All 24 rows load with no word, so the sum is doubled. With `day` after `customer` it is refused.
A regression: the program before the fixes refuses both. The last release loads such a file. Promise: rows of totals are refused (loading guide).
Likely cause: `Row::may_sum_over` in lake/src/read/csv/subtotals/row.rs. d89706b9 excuses changed texts only if nothing before the key has changed. Test: `LG03`.

## LG04 (other; ops): a partial backup is not renewed once a sound table has been dropped or renamed
Table t has a lost segment, and a backup lacks it. After `DROP TABLE scratch`, or its renaming, `backup` into that folder says "t cannot be read, so the earlier backup stays". Without that statement it is renewed. Nothing is lost, and the message gives a way out.
No regression: the program before the fixes made no partial backups. Cause: `is_saved_again` in `leave_out`, ballpark/src/client/backup.rs (bc9ea4b9), goes by name. Test: `LG04`.

## LG01 (loss; witness): after new credentials a true fork is taken for a forgery, and queries go on without an acknowledged load
Load 1000 rows, take a snapshot of every node, and load 5 more. Roll all nodes back, make new credentials, start, and load 1 row. Then start worker-0 on its newer folder, which has the 5 rows.
With the old credentials the coordinator stops for the fork. With new ones the worker is refused ("a history that no coordinator has signed"), and the count is an exact 1001. So the operator is not asked to choose a history.
A regression of 98dc5155: the program before the fixes stops in both cases. It showed in 2 of 2 runs. The rollback itself is within B3's caveat. What breaks is `catalog_forked` in the deployment guide.
Cause: `require_proof_of_fork` in cluster/src/witness/evidence.rs asks for the present key's signature after the first change under that key, even of a history that parted before it. Test: `LG01[keys]`.

## The tests that were changed (read, not run)
- FD04's test of later files is deleted, with its behaviour. The known issue says so.
- types.sql expects the refusal only over a window. I did not check the Python case that is said to cover the aggregate.
- `sweep_a_later_table` is looser: any one of many later tables may be swept, not the first. Its callers' checks are the same.
- OA12, FE05, the provider's tests and the leader's test are as strict, or stricter.
- The new W29 test of unsigned mirrors uses other keys as its forgery, so it asserts nearly what LG01 shows. It can fail by chance if any of its first 8 refusals has another cause. It hangs if the worker joins, since it reads the log with no time limit.
- SG05 has a window of 3 s, and a worker with no mirror announces itself every 5 s. It may pass by chance.
- The new SG03 test waits for a checkpoint without making changes, as its first version did. It may depend on timing.

## What held
- A rolled-back catalog and coordinator gave the right count after an upgrade from the last release, and after new credentials, with and without a later load.
- A fork is noticed after an upgrade.

## Not tried, and leads
- 74a73a07, 2745a839, 3421fb46 and most of f9c9ddbc were only read, in part. Nothing was run with etcd, or under load.
- `HasNoProvider` in access/people.rs lacks `IS_FOR_COORDINATORS`, so a worker's key may answer it.
- In `recall_marks`, the first reply with `awaits_a_worker` does not pass through `credible`.
- A ledger whose shipment column comes before its date and kind is refused as totals. So it was before the fixes. The last release loads it.
