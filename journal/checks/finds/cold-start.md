# The wait at a cold start, and the sampler

Each find is a wrong answer (promises 1 and 3): an exact count of 1,000 after 1,005 rows were acknowledged. None is a regression: the earlier build
fails them too. But none fits W09 as it is now worded, since no worker ran all along, and its advice ("restart every worker") is followed in each.
Each has a control that passes.

## SE01: a coordinator that slept through the load and the rollback does not wait

coordinator-1 is paused and worker-2 is down for a load. The catalog, coordinator-0 and worker-0 are rolled back with their file systems. Workers 0 and 2
are started, and coordinator-1 is resumed. It answers without the load. Control: it was killed, not paused.

**Cause.** `!self.has_caught_up() &&` in `until_enough_are_heard` (witness/doubt.rs:309) skips the wait after a lapse, though every word is from a process that never served.

## SE02: W10 is struck from the known issues, but still shows with two workers

Both workers are down, two more join, and take a load. Only the catalog and the coordinator are rolled back, and the old two start. Control: one was down.

**Cause.** `is_cold_without_witnesses` (witness/hearing.rs:78) awaits only those whom the old catalog lists. No running node can know better, and the journal says so
("Nor are two hosts enough"). So W10 should stay listed, with an expected failure, and with the old advice: start every worker before the coordinators.

## SE03: a witness with an empty folder, or a known copy, ends the wait

The fix's own scenario, but the awaited witness starts on an empty folder (its disk is not mounted), or on an old copy that it knows to be one. Its real disk has the load.

**Cause.** `is_cold_without_witnesses` uses `unheard`, which goes by name. It should ask what `patience` does in `vouches` (same disk, no copy).
The price of that: a cold start with a replaced disk would take `--trust-catalog` too.

## Are the tests as strict as before?

- **No: `test_D14_a_worker_whose_folder_is_a_copy_vouches_again_*`.** The trusted start itself clears `is_copy`. A variant whose copies had never served passes once
  `start_on_trust` lingers for a second (without that pause it failed), so the test catches the mistake only by a race. `test_a_folder_that_is_a_copy_vouches_only_once_it_has_served` replaces it, both ways, and passes.
- **No: the two `[files]` cases of `*_a_load_is_not_missed_*`** (by reading). The cold wait now satisfies them whether or not a copy is recognised. The test above restores that for a worker's folder, and not for a coordinator's.
  The unchanged `test_a_lost_catalog_is_not_made_again_*` and `test_D14_a_rolled_back_catalog_gives_no_answer_*` are masked likewise: pause their stale worker in place of killing it.
- **A little less: `power.rs`** (by reading). The data is checked as before, but a trusted coordinator overrules marks and forks, which a loss of power must not cause. Add a whole start without the flag, on disks that no trusted start has touched.
- **Yes:** `test_T01_*`, `test_a_mirror_with_a_change_*`, and (by reading) both of `rollback.rs`. The two `[file_system]` cases are stricter. All the changed Python tests pass.
- **`_ask_slowly` and `sit_out`** (by reading): likely to catch a query, and not sure. Nothing holds it back. The judge needs it under 0.9, so the margin is twenty rounds and not thirty: 70 to 220 ms in
  two like queries. A miss is loud ("the outage held up no interval"), so it can fail by chance and cannot pass emptily. The slow query may also set the fault off before the other shapes have an interval.
- **`a_client_is_refused_in_time_though_*`** (by reading): it fails without `until_too_late` (one look), and if that waits (six). But three looks allow up to 1.7 s, and the manual says 1.5 s.

## What held

- **No needless wait:** rolling restarts, and all coordinators restarted, with a worker down (embedded catalog and etcd); a cold start with a retired worker, a replaced disk, a damaged mirror,
  or two non-members down; one trusted coordinator of two; the embedded client. With up to four hosts, a cold start also waits for a worker that has no mirror and whose host has answered.
- **Exact answers** equal DuckDB's: 16 queries, plain and resumed (with a focus where grouped by a few values), on tables that the earlier build stored, up to 17.5M rows; repeated keys across large, small and concurrent loads; a kill with a change of focus.
- **Coverage** was within chance of 95%, or above: outliers, joins, distinct keys, groups of 2 to 1,024 rows by size and fraction, and 17M rows with no key or hot keys after a LIMIT's ids were named, updated or deleted.

Projections and a growth of the partitions changed no answer. `in_view` covered the first hundred rows. A resume token of the earlier build is refused with `bad_resume`.

**Not tried:** the storms and the Rust tests themselves, the wrapper and console commits, formats 13 to 15, and the sampler's speed.

**Leads.** INTERVALS.diff adds and then drops a case of ids named by ranges (`id > a AND id < b OR ..`); with 40 ids it held 20 of 20. SE03 with five or more hosts.
