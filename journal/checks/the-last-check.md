# The last check

A model that wrote none of the engine made this check. [The one before](the-check-at-b78bbde8.md) ended before the work that it describes was merged, and that work changes the sampler.
**No run lost a row, gave a wrong answer or had an interval that fell short. `rush` and both scenarios of overload miss their limits.**
On [the last build](#the-last-build), `embedded` misses a limit too, and the outside checker finds two of its 28 rules broken.

## Runs

They are of the release build of `0e8b08cc`, with the new seed 417043. Each row is a first result. Other tests filled the rest of the host's 32 cores, and the load average is the host's.

| Check | Cores | Load | Result |
|---|---|---|---|
| `coverage --faults --layout auto`, with the events sharded by their own key | 6, shared | 300 | Passes. The lowest of 18 entries is 95.8%, in 300 runs of 20 million events. An earlier start ended at once, since another run had locked its data. |
| The same with `--layout fixed`, sharded by the join key | 6, shared | 200 to 340 | Passes. The lowest is 95.8%. |
| The outside checker of promises | 6, at first shared | 150 to 300 | No violation of its 28 rules, in 56 faults, 374 changes, 1,980 queries and 22 cancels. |
| The outside defects | 4 | 150 to 470 | **641 of 646 pass.** CA42 is a known issue. J01, twice, and J08 [look for plans that are gone](the-check-at-b78bbde8.md#the-seven-cases-of-defects). EA11 looks for certain words in the manual, which lists that refusal in others. |
| TPC-H at scale 1 | 4, shared | 200 | 22 of 22 equal DuckDB, and 15 have an interval. |
| TPC-DS at scale 1 | 4, shared | 180 | All 99 equal DuckDB, but **the check fails**. See below. |
| `overload` | 6 | 160 to 240 | **Fails.** Two of six windows had 12.6 and 14.5 answers a second, where 70% of its capacity is 14.6. It recovered, to a p99 of 0.64 s for 0.75. |
| `overload_fixed` | 6 | 120 to 220 | **Fails.** One window had 2.9 answers a second, for 3.7. The p99 was 1.24 s before, and 3.71 s after. |
| `rush` | 6 | 130 to 230 | **Fails.** The p99 was 9.08 s over 4,180 queries, and 9.49 s for the headline. Four cancels were seen to take 2.1 to 2.8 s. Every other rule held, through 16 faults and a rolling restart. |
| `versions` | 4, shared | 190 to 240 | No violation, in 145 changes. |
| `by_value` | 4, shared | 120 to 170 | No violation, in 90 changes and 422 exact answers. |
| `postings_in_zones` | 4, shared | 130 to 210 | No violation, in 127 transactions that committed. It is that scenario's first clean run. |
| `partners` | 4, shared | 190 to 230 | No violation, in 87 changes and 266 exact answers. |
| `seasons` | 4 | 150 to 190 | No violation, in 27 expiries, 19 undos and 382 readings. |
| `merges` | 4 | 140 to 190 | No violation, in 324 merges and 453 upserts. |
| `postings` | 4 | 150 | **No verdict.** It was stopped after four minutes, when the host was needed. |

**Overload.** Both are the known issue W53. The weak windows of `overload` are the first, and the one in which the killed coordinator returns. Both follow a coordinator's first admitting 256 queries, which we take for the cause, and did not show.

**`rush`.** The cluster, 200 clients, the backups and the restored clusters all shared six cores, and the suite itself stalled 21 times. It has failed so on six cores before (W52). That too few cores are the cause of the p99 is not shown.
By the coordinator's clock, each of the four queries ended within 0.31 s of its cancel, so their last lines were late in being received or recorded.

**TPC-DS.** Queries 47 and 65 gave no answer in 60 s when they were asked once more with a `max_step` of 0.1. Without that they took 5.6 and 11.6 core-s, where DuckDB takes 0.6 and 0.3. Both compare rows with the means of thousands of groups.
On a lightly optimised build with the mend of long `CASE`s they took 3.9 and 7.1, and query 65 still gave no answer to that step in 30 s. It is a known issue.

### Not run

- The other 44 scenarios at their full length, among them `embedded`, `outages`, `zones` and `sick_side_files`. The eight short ones passed in `make test`.
- The whole coverage table.
- **Anything on the changes that followed `0e8b08cc`:** the warm-up of holders, spares, turns, outdated side files, long `CASE`s and backups to a bucket.

## The last build

The check was repeated on the release build of `1d9c1f0f`, which has those changes, with the new seed 344371. Each row is a first result, and the load average is the host's.

| Check | Cores | Load | Result |
|---|---|---|---|
| The outside checker of promises | 8 | Up to 250 | **Fails**, with seven violations of two rules. The other 26 held, in 52 faults, 435 changes, 2,143 queries and 22 cancels. |
| `stragglers` | 4 | Up to 250 | No violation, in 1,200 queries. The lowest of 40 entries is 95.2%, and naive merging covers 0%. |
| `coordinators` | 3 | Up to 250 | No violation, in 15 faults and 630 exact answers. |
| `every_copy_slow` | 4 | 180 to 220 | No violation, in 1,200 queries. The lowest is 95.5%. |
| `workers` | 3 | Up to 250 | No violation, in 19 faults and 818 exact answers. |
| `sick_side_files` | 3 | Up to 250 | No violation, in 63 changes to partners and 392 exact answers of their joins. |
| `zones` | 3 | Up to 250 | No violation, in 582 corrections and 670 exact answers. |
| `embedded` | 8 | Up to 250 | **Fails.** Eleven streams were seen to end 2.0 to 4.5 s after their cancels. Every other rule held, in 9 faults, 515 exact answers and 5 restores. |

**A `MAX` does not hold a stop up.** Five queries that have a `MAX` beside a median stopped at their target while it had no upper bound, which breaks `stops_only_when_usable`.
Its lower bound was certain, and a notice named the column. The engine [does so on purpose](../stopping-at-a-sign-or-a-width.md#min-max-and-arg_max), and the page on intervals says so.
But the brief and the page of promises say *every* aggregate, and `6cc3c335` had no such exception. So this promise is weaker, which the first comparison missed.

**A coordinator is slow to return after a cut.** What one sent was dropped for 8 s, and it refused queries for 4.8 s more. An export and a PostgreSQL query, which cannot move, were asked
just after the 3 s that `reaches_exact` allows. The time fits TCP's doubling pauses before it sends again, but that cause was not shown.

**`embedded`.** All eleven cancels came within 7 s of the return of the only coordinator, when every client resumes at once. The clients shared its cores.
By the coordinator's clock, eight of the queries ended within 2 s of the last line that their client had before it cancelled, so their later lines were late in being received or recorded.
For the other three that bound is 2.1 to 2.6 s, which clears nobody.

**The changes were also read**, and nothing was found that could lose a row or change an answer. The bucket's code was compared with what the stores document.
Google's takes one write a second to an object, and a backup begins with four to its lock. Such a refusal is tried again, as is S3's 409 for a conditional replacement.
The two weak points that were found, a pruned list that comes back and a list that must go in one request, [were known](../backups-keep-their-versions.md#a-backup-that-is-paused).
No real store was tried.

**Not run on this build:** `rush` at its full length, both scenarios of overload, the other scenarios, `coverage --faults`, the outside defects, TPC-H and TPC-DS. The host was needed for other tests.
**No scenario reaches the warm-up of holders**, which takes over 32 workers and a partition of a million rows. So this check has only read it.

## What is promised, and what holds it

The rules are those of [the fault suite's judge](../../tests/faults/judge). Its page has how each is seen from outside.
The outside checker of promises judges 91 of the 186 that were listed at `a220714`, and so none of the newer ones.

| Promise | Held by | Not held by anything here |
|---|---|---|
| **1.** An acknowledged load is on two hosts, and is copied again | `on_two_hosts`, `acknowledged_only_when_safe`, `copied_again`; the outside checker | That it was *synced*: the suite's disks are memory. `test_synced_files.py` watches the calls, and only separate machines have had their power cut. |
| Every later query has it, whole and once | `includes_acknowledged_loads`, `whole_and_once`; the outside checker | |
| **2.** Intervals cover, under faults and on the same stored rows | `intervals_cover`, `never_precisely_wrong`; `coverage --faults`; the coverage table | A shortfall of a few points under one kind of fault |
| **3.** Exact is exact, and is reached | `exact_is_exact`, `reaches_exact`; the outside checker; TPC-H and TPC-DS | |
| **4.** Fractions are true and never fall, and nothing narrows on missing data | `fractions_never_decrease`, `fractions_are_true`, `no_narrowing_on_missing_data`, `says_that_it_waits` | That a join's fractions are true |
| **5.** A cancel stops all work in 2 s | `cancel_stops_the_work`, `cancel_ends_the_stream`, `cancelled_queries_are_gone`; the outside checker | More than seven workers. It has been missed on 40 machines. |
| The main job: a p99 of 5 s, with honest intervals, slow machines and faults | `usable_in_time` in `rush`; `stragglers` | Its size. `rush` has 24 million rows, and the brief 2 billion. |
| An overload is shed, and ends | `overload_is_borne` | |
| Corrections, writers, keys, `MERGE` and transactions are atomic, and count once | The scenarios `corrections`, `writers`, `merges`, `postings`, `transactions` | |
| A retention takes only old days, and an undo brings them back | `seasons`, `retention`; `test_gaps.py` | |
| Side files, dealing and orders by value change no answer | `partners`, `by_value`, `dealt`, `sick_side_files` | |
| Earlier versions read as they were | `versions`; `test_versions.py` | |
| A load is in two zones | `zones`, `postings_in_zones` | |
| A backup is one snapshot, and a killed one spoils no other | `backups_are_whole`; `test_backup_versions.py` | A bucket under faults, and any real store |
| Strangers stay out, and rights hold at the commit | `strangers`; `test_rights_at_commit.py`, `test_schemas.py` | |
| What earlier releases stored opens | `test_upgrade.py` | |

## Where the promises are weaker

The page was compared with that of `6cc3c335`. **The brief's five say all that they did, and the judge has lost no rule and no limit.** The page was then rewritten, and compared again. These say less:

| Promise | At `6cc3c335` | Now |
|---|---|---|
| `DROP TABLE` is final, and frees the space | After the history, 15 minutes | It can be taken back, and the space comes after a day. That is on purpose. `rush` still holds it to two minutes, since a cluster with `--history-seconds` keeps versions only that long. |
| The clients of a coordinator that is cut off are served elsewhere in 3 s | No exception | About 5 s if it still reaches most workers, and not at all while many nodes are late. The rule judges only a cut from all of them. |
| A projection's disk is given back | No other file may be left, but the catalog's | Nor the log of queries, which was there before too |
| Deleted rows leave the disks | After the history | Within eight days, or at once by a flag. The changelog has it as a step of the upgrade. |
| A query stops only when every aggregate is usable | No exception | A `MIN` or a `MAX` beside other estimates counts only if `columns` names it. [A run showed that](#the-last-build), and not the page. |
| `COUNT(DISTINCT)` is estimated | Up to 1.2 million pairs | Beyond 30,000, loosely or not at all. It is in the changelog too. |

One new exception is to a new promise: the catalog's mirrors may be in one zone while the others lag. Everything else on the page is the same or wider.

## Tests that were changed

Each was read beside its earlier form: that of `6cc3c335`, or of `07c3d5eb` where only that has it.

| Test | Change | Verdict |
|---|---|---|
| `crowd.py` | The steps that an analyst may ask for are a field. | As strict: the same three, drawn in the same order. Only `large_table` sets others. |
| `data.py` | `cached` is asked without joined columns, and `joined` is new. | Stricter. The SQL and the plan of `cached` are the same. |
| `music.py`: `cached`, `cached_again`, `joined` | The same | Stricter |
| `music.py`: `sought`, `sought_left` | Their plan must say `partitioned`, and not `sought`. | As strict as it can be. The SQL, the options and the answers are the same, and the index lookup no longer exists. They now try the same path as `partitioned`. |
| `judge/__init__.py`, `run.py` | More rules, scenarios and figures | Stricter. No rule or scenario is gone, and `--short` gains `writers`. `transactions` and `retention` moved, with one event renamed that no rule read. |
| `overload.py` | The flood is given its way of picking questions. | As strict: the default is the same function, on the same dice. |
| `record.py` | An event is encoded before the lock, and written by a thread. | As strict. Its time and its place are still taken together, after a receipt and before a sending. If the writer fails, the record has no end, which fails the run. |
| `sick_disks.py` | The faults are prepared by a function that a new scenario shares. | As strict: the same kinds, roles and order. |
| `strangers.py` | A loader may drop a table that they made, so the door of an admin is now an admin's table. | As strict for today's rights. A loader's `CREATE TABLE IF NOT EXISTS` of it comes first, and must not make it theirs. |
| `partners.py` | Its loops are methods, which `by_value`, `versions` and `sick_side_files` share. | As strict: the same seeds, statements, faults and counts to wait for. |
| `judge/partners.py` | It also judges earlier versions. `by_value` need not have seen a join laid out in part. | As strict for `partners`. `by_value` has a rule of its own in that place. In both forms an answer may be older than an earlier one that showed an unacknowledged change, and the estimates of a stream that broke are not judged. |
| `test_RF06_an_expiry_that_an_undo_overtakes_*` | A table with no hold counts as not yet held, where it raised an error. | As strict. It waits for the same two days, and asserts the same rows. Only a passing state that it never meant to judge is let by. |
| `changes_to_a_partner_are_patched_in_*` | 5% of the partner is deleted, and not 0.1%, before files must be made again. | Its answers are judged as before. **It is not as strict about when files are made again**, and could not be, since the rule is now 1%. Alone it passes any threshold up to 5%. `a_segment_is_much_changed_by_its_share_*` holds the threshold between 0.2% and 2%, so together they hold the rule closely enough. |

### Tests that were changed so that they cannot fail by chance

Other models changed these, and they were read here.

| Test | Change | Verdict |
|---|---|---|
| `masks::compaction_keeps_up_*` | Writers go on beyond their 60 statements until a compaction has raced with them. | As strict: the same kills, the race is still required, and DuckDB replays all that was made. |
| `side_files::` | A layout is awaited for all four columns. Lists of files leave out a stand-in's. The test of outliers has one worker. | As strict. An empty list is refused, and the sweep still looks at every file. |
| `Harness::coverage`, `hard_cases_cover` | What looks short is judged again, on ten or five times as many new seeds. | As strict, to within 3% of their power against an entry that covers 90% or less. The rule is the same. |
| `random::must_cover` | Up to 240 seeds, and not 60 | As strict. Intervals that cover 70% pass 64.1% of the time for 63.8%, and those that cover 75% pass 81% for 79%. |
| `assert_runs_cover` | The floor is that of the first sample. One within two standard errors of it is made larger. | As strict. An engine just under the floor passes less often than before. |
| `held_at`, `keep_catalog`, H16, H31, OF06, `*_only_just_joined`, `*_that_is_stopping_*`, the garbling disk's `/readyz` | Each awaits what it took for granted. | As strict: the same faults and assertions. |
| SG01 | That all workers are up is awaited. | As strict for its subject, with the same 25 s. One glance at a far worker's state is lost. |
| `*_large_export_outlasts_*` | A request may take 30 s, and not 2. | As strict: the same 45 s of throttling, and the same rows. |
| CA42 | It reads slowly for 45 s from its first row. | Stricter |
| `check_under_damage` | It spares the disk's probe, and asks again if it found no file. | As strict. Every asking is judged, and one must have been damaged. |
| The history's tests in `test_remnants.py` | They judge the first answer that is not said to lack rows. | As strict |
| `partitioned::an_index_is_kept_*` | One copy, so that both runs have the same workers | As strict: the same limits. |
| `compaction_stops_at_the_reserve_*`, `a_copy_that_rotted_*` | Two steps change places. | As strict |
| `a_coordinator_that_is_paused_in_mid_load_*` | The second coordinator joins only after the pause. | The same assertions. It now has only a sleeper that left no note of its files, since the sweep rightly spares those that did. |
| `test_an_export_is_done_in_the_history_*` | A doomed export may break off before its head. | As strict |
| `test_a_snapshot_that_is_no_longer_kept_is_an_error` | It reads every 4 s, and not five times a second. | As strict for its subject: the same error within the same 60 s, and any other sum fails it. **It no longer tries a snapshot that is read without pause.** Its failure showed that such a one can outlive the history, where the manual says that the transaction fails. A read that upkeep notices is remembered for 5 s, so the test can still fail if all its 15 reads are noticed. A pause of 7 s would rule that out. |
| SC05 | After the disk is mended, an `INSERT` may still be refused for it. | **Looser in time**, which no document promises. Stricter in content: the rows are now counted. |

## What could fail by chance in `make test`

The short scenarios and their judges were read for a way to fail on a sound engine.

| Rule | Finding |
|---|---|
| `stragglers_bite` in `every_copy_slow` | **It could.** The three slow workers must have over 99.9% of what the heavy load adds to the disks, and the catalog's mirrors counted too. The kept record has 99.936%, with 3.4 kB to spare, so a mirror that wrote an earlier entry late would have failed it. A fresh run had 99.935%. It now weighs only segments, with the same limit, and had 100% in ten runs of ten at a load of 80 to 340. Another model found that as strict. |
| `intervals_cover` | A cell of under 100 runs is judged at a risk of one in 100,000. One of more is judged at three standard errors. **That can fail by chance:** `ruler` in `brief` states one interval a run, which covered 94.4% to 97.0% in 462 runs of four long scenarios. It had 99 runs. From 100 on, twelve misses fail it, which is once in 230 for each of its entries. It is left as it is, since the only remedy found is a looser limit. |
| The limits of time | In a quiet run, an idle node used 0.04 cores of the 0.1 allowed. Clients were served elsewhere within 2 s of the 3, and told of an outage within 1.5 s of the 3. The outage caught its slow query at 13%, where 90% would be too late. |
| `test_judge.py` | It reads kept records, and has no clock and no unseeded draw. |
