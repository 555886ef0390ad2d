# The runs up to `f38ca61`

These are of [the promises](../../docs/promises.md), by an independent checker and by [the fault suite](../../tests/faults/README.md).

## Independent checks

An independent checker that imports nothing from the project judged 82 of 116 listed promises by 28 rules, in three storms and a trial of cancels.
Each run was made once, on a shared host whose load average was 84 to 163, or 27 to 106 for the first, and about 30 at `b4997f4`.
At `490106c` its cores were crowded, and from `437cddb` on it had 8 of its own. Up to `b4997f4` no node logged a panic, an internal error or a disagreement of workers after the fixes.

| Commit | Seed | Faults | Queries | Violations |
|---|---|---|---|---|
| `255d56e`, before the fixes | 2701 | 85 | 2,563 | **86, of 9 rules**, one of them a wrong exact answer. All fit known bugs: P01, P02 and P04 to P08. |
| `65b5c7c` | 1 | 50 | 1,559 | None. At `255d56e` there were 111. |
| `bc9d211` | 4409 | 54 | 1,896 | **1.** Among other queries on workers of 700 MiB, a window query that fits alone failed with `out_of_memory`. |
| `2f70c5d` | 3301 | 77 | 1,993 | None |
| `e0c0021` | 5903 | 71 | 2,013 | **1**, of a node that died. By the logs, [the checker had failed to start it](../bugs/a-reaped-node-taken-for-running.md). |
| `e0c0021` | 2701 | 38 | 1,811 | **1.** A shuffled join published one more whole round 1.16 s into an outage, and so narrowed. The rule allows 1 s. Such a round is [now held back](../bugs/a-round-that-is-published-late.md). |
| `b4997f4` | 4409 | 97 | 3,197 | None |
| `b4997f4` | 6607 | 102 | 2,982 | None |
| `490106c` | 2701 | | | **1**, an `out_of_memory` among other queries on workers of 700 MiB. |
| `490106c` | 8101 | | | **2.** Beside a slow worker, two shuffled joins had read 65% when their 30 s were up. They were still advancing. |
| `437cddb` | 2701 | 101 | 2,980 | None. All 28 lies that were planted in its records were caught. |
| `437cddb` | 9203 | 79 | 2,938 | None |
| `1b2a36c` | 10457 | 94 | 2,962 | None |
| `db6cedf` | 11903 | 108 | 2,981 | None. Only the three storms were run. |
| `72a807b` | 1 | 90 | 2,782 | **3**, all in one query. Asked 1.04 s into a pause of three workers of four, it read 75% of a table of 2,014 rows in 18 ms, and so narrowed. [That was the checker's false alarm](#a-small-table-in-an-outage). |
| `7220d6e` | 12907 | | | None. It was run by an engineer who had written fixes. |
| `7220d6e` | 1 | 96 | 2,865 | **3.** The catalog's leader was cut off inbound, and three queries had [no first line for 1.6 s](../bugs/a-leader-that-hears-nothing.md). The rule allows 1.5. The load average was 18 to 95. With the first mend alone, 6 of 34 such cuts still took 1.8 s, and none was refused. The second, `1bb54e0`, came after these checks. |
| `7220d6e` | 14009 | 97 | 3,037 | None, at a load average of 59 to 93. |
| `4162826` | 16203 | 90 | 2,755 | None, at a load average of 21 to 66. |
| `86c8bc1` | 1 | 80 | 2,319 | **1.** A DELETE on a coordinator that was cut off [was refused for good](../bugs/a-change-that-was-cut-off-seemed-to-fail.md), though it had not begun to commit. `76bf842` is meant to mend it, and came after these checks. The load average was 9 to 157. |
| `86c8bc1` | 17321 | 87 | 2,414 | **1.** A coordinator's cut healed just before a query's refusal was due, and its first line took 1.6 s. The load average was 31 to 99. On an idle cluster, 5 of 6 cuts of 1.2 to 1.4 s did the same, up to 1.69 s. |
| `86c8bc1` | 1 | 21 | 943 | None. Only the storm on etcd was run, with the catalog's leader cut off inbound 18 times in place of its dealt faults. All 216 further queries at the start of those cuts were answered, the slowest in 1.41 s. The load average was 38 to 107. |
| `86c8bc1` | 31337 | | | None. It was run by a tester. |
| `86c8bc1` | 4242 | | | **1.** A tester ran two scenarios, on cores shared with three fuzzers. One query of 800 did not reach exact. Its record was lost unread, so the cause is unknown. |
| `86c8bc1` | 4242 | | 1,451 | **1.** Another engineer ran that scenario again. A shuffled join was given up while it was still advancing. |
| `ee0e3bf` | 1 | 73 | 2,280 | None, at a load average of 57 to 169. Other trials shared its cores for the first two minutes. |
| `ee0e3bf` | 17321 | 15 | 796 | None. Only the storm on etcd was run, at a load average of 44 to 77. |
| `ee0e3bf` | 17401 | 101 | 2,731 | **1.** A coordinator [died of a segmentation fault](../bugs/a-thread-that-was-detached-as-it-ended.md), 23 s after its last fault. `25e04a5` mends it. From here on the checker had 7 cores, at a load average of about 40 to 120. |
| `ee0e3bf` | 1 | 84 | 2,530 | None |
| `5e9fd2e` | 18503 | 83 | 2,443 | None |
| `5e9fd2e` | 19609 | 96 | 2,872 | **1.** A shuffled join in steps of 1% had read 48% when its 90 s were up, and was still advancing. [Its journal entry has the cause and the fix](../bugs/a-shuffled-join-in-small-steps.md). |
| `b8e31ed` | 17401 | 66 | 2,775 | None. Such a join took 45 s, in which no fault was dealt. |
| `b8e31ed` | 20707 | 95 | 2,514 | None |
| `ddb7486` | 1 | 89 | 2,698 | None. This and the next three ran side by side, on 6 cores each, at a load average of 13 to 82. |
| `ddb7486` | 21803 | 77 | 2,879 | None |
| `ddb7486` | 22907 | 83 | 2,407 | None |
| `ddb7486` | 24001 | 100 | 2,719 | None |
| `f38ca61` | 25111 | 100 | 2,921 | **2.** Two [shuffled joins in steps of 1%](../bugs/a-shuffled-join-in-small-steps.md) had read 59% and 65% when their 90 s were up. They were still advancing. The project's tests ran beside it. |

At `b4997f4` all 296 cases of the known defects passed, as they were first written, in one run. Trials by hand of that commit found:

- A window ordered by a long computed text [fails with `out_of_memory`](../bugs/a-spill-that-no-longer-fitted.md), where `255d56e` answered.
- A DROP or an ALTER [ran in a transaction](../bugs/a-drop-in-a-transaction.md) if it had a name in backticks with a quote in it. It is refused since.
- An export [breaks off](../bugs/swept-from-under-a-reader.md) if its table is dropped and its coordinator is then paused. It is [mended since](../bugs/a-reader-that-was-forgotten.md).
- Once, a coordinator's `upkeep` thread panicked after it had logged `stopping`, on a timer of the runtime that was shutting down. It is [mended since](../bugs/upkeep-outlived-the-runtime.md).

Of this suite, these were run, on that host:

| Commit | Seed | Passed | Failed |
|---|---|---|---|
| `65b5c7c` | 1 | Five of the short six, `drivers`, `nested`, `growth`, `outgrown_catalog` | **`brief`**: an exact-only query stayed 3.1 s with a coordinator that was cut off. `2075282` mends it, and it passed at `e0c0021`. **`long_loads`**: [a lost segment held up every load](../bugs/a-lost-segment-held-up-loads.md), and six were given up. `eb161ca` mends it. |
| `bc9d211` | 1 | `cancels_auto`, `cancels_in_company` | |
| `bc9d211` | 7919 | `catalog` and `old_catalog`, which had failed on this seed (K01, K02) | |
| `e0c0021` | 7919 | `old_etcd`, `replacement`, `outages`, `coordinators`, `workers`, `clocks` | **`cut_off`**: two shuffled joins in steps of 1% had read three quarters when their 60 s were up. Such a query takes 67 s of CPU, as it does at `255d56e`, and the host was starved. |
| `7bdef31` | 1 | `long_loads`, `cancels_auto` | |
| `490106c` | 7919 | `cut_off`, `embedded`, `many_at_once`, `pile_ups`, `blackouts`, `repeats`, `stragglers` | **`rush`**: lines kept a focus that had ended until the next round, and the p99 was 6.3 s. **`overload_fixed`** (K03). |
| `437cddb` | 7919 | `overload_fixed`, whose worst 10 s had 94% of capacity; `cut_off`, `cut_off_embedded`, `catalog`, `old_catalog`, `old_etcd`, `outgrown_catalog` | **`rush`**, by `usable_in_time` alone: the p99 was 12.0 s. The cluster dropped the projection that most queries read, just after making a small one, and took 225 s to build the next. The median wait was 0.1 s with either, and 1 to 11 s between them. |
| `437cddb` | 7919 | The 18 others but those of the next row | **`corrections`**, by `corrections_carry_on`: a load that replaces rows waited 64 s, for as long as its coordinator was cut off. The cut came while it was being published. |
| `3ffe6fc` | 7919 | The five of cancels, and `overload` | |
| `db6cedf` | 7919 | `corrections` and `rush`, with a mend for each, on a quieter host. The p99 was 1.65 s. A small projection was made and dropped 11 times in 160 s, which no rule judges. | |

So all 33 scenarios ran on seed 7919, and two failed. A new seed is below.

On seed 1 all 33 ran once, up to three at a time on 8 cores, at a load average of 46 to 146: 21 at `7220d6e`, 9 at `fbf199b` and 3 at `e50605c`. Those of cancels and overload had 5 cores.
The p99 of `rush` was 1.65 s. **32 passed, and `overload_fixed` failed**: its p99 was 0.59 s before the overload and 1.51 s after, and may only double.
**It failed so on seed 15101 too**, with 8 cores to itself: from 0.48 to 1.14 s at `e50605c`, and from 0.41 to 1.75 s at `7220d6e`. Answers stayed above 80% of capacity.
In the first two runs no query of the overload was left by then, and the slowest came in spikes of arrivals; seed 15101 also asks a third more after than before. [Its arrivals explain seed 15101](../the-p99-after-an-overload.md), and other programs probably seed 1.

At `86c8bc1`, 25 of the 33 ran once on seed 7919, on 8 cores, at a load average of 33 to 178: those of cancels alone, and the others two at a time. **20 passed and 5 failed.** No answer was wrong, no interval short and no load lost.
`repeats`, `stragglers`, `every_copy_slow`, `corrections`, `cancels`, `cancels_auto` and the two of overload were not run, for lack of time, and neither was a new seed.

| Failed | Rules | |
|---|---|---|
| **`rush`** | `reaches_exact` 784 times | It shared its cores with `embedded`, and was starved: the median wait was 60 s. It was stopped in its last fault, after 761 s, and its record judged that far. |
| **`embedded`** | `reaches_exact` 348 times, `usable_in_time` (the p99 was 49 s), `cancel_ends_the_stream` 858, `cancelled_queries_are_gone` 391, `estimates_keep_to_max_rows` 7, `focus_is_kept` 5, `a_line_each_second` 1 | Starved likewise. In the three queries that were examined for a cancel or a focus, the suite's client was many seconds behind its stream, and was reading lines from before. The rest were not examined. |
| **`cut_off`**, **`cut_off_embedded`** | `reaches_exact`, twice each | Shuffled joins in steps of 1% had read 64 to 74% when their 60 s were up, as at `e0c0021`. |
| **`nested`** | `a_line_each_second`, once | A query had no first line for 1.5 s. Its coordinator took 1.1 s of that to get the catalog back after a cut, and then seems to have waited 0.6 s for a witness that had just been paused. |

At `ee0e3bf`, an engineer who had written fixes ran three scenarios once each, at a load average of 16 to 60. `cut_off` and `cut_off_embedded` passed on seed 7919, with 16 cores. **`overload_fixed` failed on seed 1**:
its capacity was 3.4 queries a second, so the queue had not drained 15 s after the overload, and 30 of the next 61 queries were refused. The 200 analysts at 400 million events were begun and **not measured**: DuckDB's answers took too long.

On the new seed 20707 all but `overload_fixed` ran once: 25 at `5e9fd2e`, and `clocks`, `strangers` and the five of cancels at `b8e31ed`. `rush` and `embedded` had 12 cores to themselves and each other 6 or 7, at a load average of 34 to 136.
**31 passed, and `rush` failed**, by `usable_in_time` alone: its p99 was 13.0 s. All 721 waits of over 5 s began in the 205 s that its first projection took to build, of which [55 s were lost to a worker's restart](../bugs/a-build-asks-for-spools-that-are-gone.md).
From then on the worst was 1.9 s. In `embedded`, which has too few queries for that rule, the p99 was 9.9 s.

By hand, a cluster of `255d56e` was upgraded on either catalog, and its backup restored, with right answers. `BEGIN; DROP TABLE; ROLLBACK` dropped the table and reported no error;
[such a DROP is refused](../bugs/a-drop-in-a-transaction.md) since.

The acceptance checks ran once each by join key and by own key, fixed and auto, on 3 cores at a load average of 70 to 119. All 12 passed, at `fbf199b` or, the last two of `faults`, at `e50605c`.
`exact` had 4 million events and `faults` 20 million. `coverage --faults` had 4 million and 100 runs, and its lowest cell covered 95.0%.

At `e50605c`, 294 of the 296 cases of the known defects passed as they were first written, seven at a time on 8 cores. **In H29 a look-up had not ended after 15 s.** By itself it takes 0.5 to 1.5 s on three cores
and 7 to 10 s on one, much as at `7220d6e`, so crowding is the likely cause. **In S31** the answer came just after the test's own deadline of 1 s, which the project's copy allows for.

At `962ad03`, an engineer who had written fixes ran those 12 acceptance checks again, at the same sizes, on 8 cores at a load average of 16 to 116. All passed, and the lowest cell covered 95.6%.

**The 200 analysts, at 400 million events by their own key, with a fixed layout and under faults**, had a p99 of 1.57 s for the mix and 1.76 s for the headline, over 4,033 queries, at `ddb7486` on 32 quiet cores. The lowest cell covered 95.6%.
**On 12 cores of the same host, while it was busy, that check failed**, at `ee0e3bf`: the workers were saturated and served 4.1 queries a second, and 92 of 2,536 were given up. No exact answer was wrong in either.

At `ddb7486`, **`overload_fixed` failed on seed 20707**, with 66% of capacity in one window of six, and at `5e9fd2e` [it had failed on seed 1](../the-p99-after-an-overload.md). The fuzzers of files and of the nodes' ports ran for 150 s each, and found nothing.
Of the 296 cases of the known defects, as they were first written, 295 passed, four at a time on 8 cores. **H32 failed**: its nodes keep to one core, which the other cases' clusters use too. It passed when it was then run alone.

### A small table in an outage

The checker takes a pause of three workers of four for missing data, unless the query ends within it. But a table of 2,014 rows is on two workers, whole. At `7220d6e` the query that it had accused was asked in 48 such pauses, by a client that stayed.
In 24 it read the same steps, and went on to the right exact answer within the pause. In the other 24 it read nothing and said `waiting`. In 18 more the disks were inspected: the 7 queries whose worker lacked a single row read nothing,
and the other 11 reached exact. So a query that read 75% had every row in reach. The first record was not kept.

### Changed tests and promises

Someone who wrote none of them read the changes to existing tests and to the documents, from `7220d6e` itself to `5ee8371`. No test's limit, seed or workload was eased, and none is skipped. Asking DuckDB on one thread changes no comparison, and one test of window frames now works out its own answers to the same queries.

- Five tests expect something else, since the engine does: a refusal of Ibis's `round` and of the widest `SELECT *`, `outcome_unknown` for a change that is cut off, no loader's rows during a restore, and no lending by a view with no known author.
- `test_a_picked_row_that_shows_no_key_*` had come to ask for its notice only where a row has no bounds. It asks for it always again, but in its new case of a `HAVING`.
- Two fixes were undone after that, and their tests with them: Ibis's `round` is answered as in DuckDB, and a Flight client that stops reading is not cut off in 30 s. Each has a test that is expected to fail.
- Narrowed: a view of an earlier release lends nothing closed until it is replaced (D43); a join without an equality does not spill; a `*` of one table has at most 2,500 columns; and [more SQL is refused](../../docs/sql.md). None of the five promises is.

Someone who wrote none of them also read the changes to existing tests from `f2bff51` to `9d31f4c`. No seed or limit of time was changed.

- The store of `test_a_load_takes_nothing_from_where_*` [answered a listing with a CSV file](../bugs/a-listing-that-failed.md), which was wrong. With an empty listing it is as strict, and still fails at `255d56e`.
- The tests of a view whose table is away, of a mirror of another format and of a pattern's name have more cases.
- **One case of `test_an_only_coordinator_*` is now expected to fail**, since [its fix was undone](../bugs/a-retired-coordinators-history.md). `test_a_coordinator_that_stops_after_its_workers_*`, which is too, now waits for the history's table first.
- **`a_client_is_refused_in_time_though_*` is looser.** It allows three looks for the catalog where it allowed two, and so [a refusal as late as 1.7 s](../bugs/a-cut-that-healed-at-the-last-moment.md).

### The other 34 promises

Those that no record shows were tried by hand at `437cddb`, once each, on small clusters. **All held but those in bold.**

| Promise | What was seen |
|---|---|
| Syncing (B2) | Under `strace`, the segment, the catalog's entry and their folders were synced on both workers before the acknowledgment. No power was cut. |
| Repeats (B12) | 200 runs each of a mean and of a join covered 96.7% and 97.1%. A `seed` gave the same 31 estimates twice, no step passed `max_step` (C15), and each exact answer read every row. |
| Shuffles (B25, D25) | With a key in half of 4 million rows, and three queries at once, each worker grew by 48 to 55 MiB of the 64 allowed. A selective filter cut what moved from 39 MB to 1.2. Billions of keys were not tried. |
| Layouts (C7, C8, D22) | A build began 5.8 s after the fifth asking, kept to its budget, and left the nodes idle. Unused, it was dropped, and its disk came back. Under `fixed` none was made. A table that workers cache for lookups takes disk besides. |
| Resuming (C14) | The terminal and Python moved 1.5 and 1.6 s after their coordinator was paused. |
| Sources (D1, D2, D8, D39) | 16 odd files were stored as written, or refused. A Delta and an Iceberg table with deletions and changed columns equalled their own readers'. 22 hostile addresses read nothing. An embedded cluster saw each change of its files, and stopped. |
| Retention (D13) | With the clock ten years fast, it deleted only the older rows. |
| Digits and numbers (D32, D33) | 45 cells from 10^-21 to 10^30 held their intervals. Of 600 random expressions, 551 equalled DuckDB's and 22 failed in both. Only DuckDB refused the other 27, for an overflow of 32 bits or a `//` by zero. |
| **Transactions (D37)** | 16 kinds of change were refused. **A new table or view is accepted**, as [clients.md](../../docs/clients.md#postgresql) says: `ROLLBACK` took it back, and a lost connection did not. At `db6cedf` that did too. |
| Access (D40, D42, D44, D46 to D48) | Each role at 23 doors, and 20 statements by three ways in. No list named a closed table, nobody saw or cancelled another's query, and no SQL reached a file. The project's own tests of TLS and of shared links passed. 31 kinds of action each had a row in the history. A session had its role after 11 h 55 min, and none after 12 h 5 min. |
| **Limits (D45)** | `max_queries` held by three ways in, and the timeout across a resume and in exports. **A DELETE ran for 4.3 s under a timeout of 1 s.** At `db6cedf` it timed out. |
| Fairness (D49) | While one user had 290 queries waiting and the next 40 were refused, another's was answered in 0.03 s. |
| Mismatches (D65) | Another cluster's disk was refused untouched. So was a newer catalog by `255d56e`, whose worker could not join. |
| D16, D31, D56, D59, D60, D63, D64 | The suite's scenarios above judge these. |
| A bare machine (C1) | Not tried here. |

## The last full run

The engine and the suite at `faf36eb`, each scenario once with seed 1: 194 faults, 4,570 loads and 33,152 queries.
**No load was lost, no answer was wrong, no interval was short, and every judged p99 was under 5 s. But [one run of 24 failed](#what-failed)**,
because the suite's own client crashed. Three failed [at `f6af7db`](the-check-at-f6af7db.md), and one of those had no mend, so both outcomes count.
Three failed [at `1e9fc0c`](the-check-at-1e9fc0c.md) too, four [at `3868891`](the-check-at-3868891.md), and none [at `721aa98`](the-check-at-721aa98.md).
Two changes to the engine followed. The 17 scenarios on one host were run again at `e56bd1c`, which has both, and all passed; the p99 of `rush` was 1.74 s.
**Those on separate machines were not.** `06ae302` then added a pause to `cluster restart`.

On one host, `make faults FAULTS=NAME` repeats a row. `cancels` had 24 cores, and each of the others 8, four at a time.
The load average was 14 to 145.

| | Faults | Loads acknowledged, and torn | Queries | Exact answers | At `faf36eb` | At `f6af7db` |
|---|---|---|---|---|---|---|
| `rush` | 19 | 693 and 89 | 4,977 | 876 | passed | passed |
| `embedded` | 9 | 97 and 16 | 1,115 | 458 | passed | passed |
| `old_catalog` | 6 | 158 and 37 | 2,701 | 1,837 | **failed** | passed |
| `old_etcd` | 4 | 19 and 2 | 219 | 165 | passed | passed |
| The six other storms of events | 72 | 508 and 84 | 7,554 | 5,301 | passed | passed |
| `pile_ups` | 26 | 71 and 11 | 801 | 608 | passed | passed |
| `blackouts` | 24 | 82 and 12 | 701 | 535 | passed | passed |
| `repeats` | | 4 | 2,040 | 840 | passed | passed |
| `stragglers`, `every_copy_slow` | 2 | 6 | 2,400 | 429 | passed | passed |
| `cancels`, `strangers` | 10 | 3 | 96 | | passed | passed |

### On separate machines

Virtual machines of 2 cores, each with a worker, were started as [the runbook](../../deploy/README.md) says. Of seven, three also had
a coordinator and a catalog member. Clients ran on another, of 4 cores, by [afar.py](../../tests/faults/afar.py). The machines' provider made the faults,
which no script here does. A power loss drops unsynced writes. Each check had other machines, whose speeds can differ twofold.
The faults followed [the same schedule](sixth-check.md#the-faults-on-separate-machines) as at `f6af7db`.

| `afar.py` | Faults | Loads acknowledged, and torn | Queries | Exact answers | At `faf36eb` | At `f6af7db` |
|---|---|---|---|---|---|---|
| `rush --seconds 500 --rest 1`: 60 million rows on 7 machines | 11: one 10x slower throughout; power lost by two in turn, and by all; a pause; three cuts; a slow disk; a slow, lossy network; a coordinator's machine destroyed and replaced | 611 and 89 | 4,180 | 668 | passed | **failed** |
| `rush --seconds 500 --rest 0.3 --rows 8000000`: the embedded catalog, on 3 | 5: power lost by all three times, and by the coordinator's twice | 1,456 and 280 | 4,074 | 663 | passed | passed |
| `work --seconds 215 --rest 0.2`: music, on 7 | 5: power lost by all three times; two cut off together; a pause | 854 and 176 | 1,494 | 1,050 | passed | **failed** |
| `cancel --queries 200`, four times, on the same 7 | 1: two workers cut off | | 800 | | passed, one narrowly | one **failed** |

### Outcome

| Promise | |
|---|---|
| 1. Loads | None of 4,570 was lost, missing from a later query, counted twice or seen in part. |
| 2. Intervals | No cell was short by the judge's measure, which allows three standard errors. The lowest of `repeats` covered 96.0% of 120 runs. The lowest over a whole storm covered 88.6% of 35. That question has the same seeds in every storm; with 2,000 fresh ones at `f6af7db`, calm, its lowest cell covered 95.9%. Under stragglers every cell covered 96.4% or more, where [a model of naive merging](../../tests/faults/judge/naive.py) covers 0.0%. |
| 3. Exact | All 13,430 equalled DuckDB's. Every uncancelled query ended in time, but for the two whose client crashed. The slowest to reach exact took 25 s. |
| 4. Fractions | None fell or was clamped, and no bound narrowed on missing data. No query needed a replay to excuse it. |
| 5. Cancelling | On one host, 13 trials in 9 ways: 11 to 24 cores before, and at most 0.19 in all from 2 s after. Uncancelled, 24. On seven machines, all 600 cancelled streams ended within 0.8 s, through either coordinator and with two workers cut off. There 12 cores were in use before, and from 2 s after, at most 0.05 in three bursts. **In the fourth, two workers used 0.08 and 0.07**, and the limit is 0.1 each. Of 6,817 streams that ended as `cancelled`, 6,814 had their cancel answered 200, and 3 got 503 across a cut. Of 72 cancels that got 404, 70 were of queries that reached exact, and the clients of the other 2 disconnected. |
| Usable, p99 of the mix and the headline | 2.59 and 2.83 s over 3,715 queries in `rush`. On seven machines 2.72 and 2.72 s over 3,317, and on three 3.24 and 3.24 s over 3,092. Those two leave out queries that met a power loss of every coordinator; with them, the mix has 3.0 and 4.0 s. Each had over 6 queries a second, and at most 7 running on to exact. At `f6af7db` the mix had 1.70, 2.18 and 3.20 s. |
| Fresh estimates, `max_rows` | No two queries began with the same bounds, and no estimate had too many rows. |
| Focus, backups, drops, restarts | No focus was lost. All 47 restored backups were right. 467 dropped tables stayed gone, and the 218 on one host were sought on the disks and not found. The rolling restart failed nothing. |
| A line a second | No first line was late: in the four bursts the slowest took 0.34 s. No stream fell silent without a fault to excuse it. |
| Strangers | None of 270 attempts without the right got in, and all 35 with it did. |

### What failed

Each ran once, and no limit was changed. [The journal](sixth-check.md#the-run-at-faf36eb) has the evidence.

| At | Run and rule | | Since then |
|---|---|---|---|
| `faf36eb` | `old_catalog`: `the_test_was_real`, `reaches_exact` | Two analysts connected just as their coordinator was killed, and the suite's client crashed on the reset. Their queries never ended, and they asked nothing in the last 41 s of 144. | `34e0cef` mends the client, and was reviewed. The run passed at `e56bd1c`. |
| `f6af7db` | `cancel` with two workers cut off: `cancel_stops_the_work` | A worker that was not cut off used a fifth of a core from 1.5 s to 2.75 s after the cancel. | At `faf36eb` two did much the same, and passed because they had stopped by 2.5 s. It is [mended since](../bugs/k04-work-after-a-cancel.md). |
| `f6af7db` | `work`: `a_line_each_second` | One stream was silent for 1.5 s, 4 s after every machine had been started again. | Spill folders are no longer made on a network thread (`4ee9b33`). It did not recur. |
| `f6af7db` | `rush` on 7: `a_line_each_second` | One stream was silent for 1.5 s, after its client had read nothing for 3 s. | A held-up stream is retried each second (`faf36eb`). It did not recur. |

Each of those two silences was one event among thousands of queries, so one pass does not show that its cause was found.
[What failed at `3868891` and `1e9fc0c`](the-check-at-f6af7db.md#what-failed) has now passed twice.

### Seen, but not judged

- **In `embedded` the p99 to a usable answer was 9.7 s**, over 629 queries, and 8.6 s at `f6af7db`. Its only coordinator is killed, paused and cut off, so there is nowhere to move to.
- **Five analysts on seven machines waited 17 s, and one on one host.** They asked as a coordinator was cut off from the workers. The suite's clients do not move on when it says `waiting`.
- **In `work`, 10 of 10,530 gaps between lines were of 1.0 to 1.13 s**, by the coordinators' own clocks. At `f6af7db`, 14 were of up to 1.3 s. The contract says one second, and the rule allows 1.5.

### The acceptance checks

A separate harness, which is not part of this project, knows only the contract and has Larkspur data of its own. Each of its checks ran once on `00f496a`,
on a 32-core host with 6 workers. The two coverage checks shared that host, and so did the two of the analysts.

| Check | Events | Outcome | |
|---|---|---|---|
| Exact answers | 20 million | All 14 equal DuckDB's | passed |
| Coverage, calm and under faults, 300 runs | 20 million | The lowest cells covered 98.7% and 98.4% | passed |
| Faults, on the embedded catalog and on etcd | 100 million | 88 and 84 exact answers; no narrowing in an outage; nothing above idle 2 s after a cancel | passed |
| The analysts, calm: p99 under 2 s | 400 million | 0.60 s for the mix and 0.43 s for the headline, over 3,327 queries | passed |
| The same, under faults | 400 million | 0.54 and 0.41 s, over 3,441 | passed |
| The headline's CPU: 30x less than DuckDB's to usable, and 3x to exact | 400 million | **27.1x**, and 5.54x | **failed** |

That last check gave 25.8x at `1e9fc0c` and 28.4x at `f6af7db`. Lanes with small margins must be read almost whole, for [intervals that are honest in more cases](../winning-the-rows-back.md#what-is-left).

## Where the stricter reading was not met

- **The mend for [a full catalog](../a-full-catalog.md) has held with 32 loading machines**, but was not tried with the 64 that showed the need.
- **At 16 billion events on 1,024 workers, the cluster did not recover from the loss of a coordinator** under the analysts' load.
  [The cause](../the-collapse.md) has been reproduced and removed on one host, with as many segments, but not at that size.
- **Under overload, answers had fallen below 70% of capacity** with seeds 5 and 7919. [The cause is mended](../bugs/k03-runs-to-exact-went-first.md), and both have since passed, on a crowded host. Their worst 10 s had 77%.
- **Where other programs fill a coordinator's cores, lines can be over a second apart**, and a burst of 200 queries has its first lines late. Its own workers [give way to it](../bugs/k05-late-lines.md); that has not been tried on separate machines.
- **A coordinator that is paused in the microseconds in which it writes a round to its client sends it when it wakes**, which may be over a second into an outage. Any other late round [is held back](../bugs/a-round-that-is-published-late.md), unless the query stops on it or workers have its segments in their caches.
- **While the catalog's members answer but have no leader, a query is refused after 1.2 s**, though the election may be nearly over. PostgreSQL and Flight SQL clients, which cannot move, wait for 3 s. So does any client if the catalog is only slow.
- **On workers of 700 MiB, beside loads, builds and other queries, an exact-only query has taken over 30 s**, and once 78 s. It makes way for memory again and again. [Why workers hold more in such a storm](the-check-after-masks.md#an-exact-query-is-crowded-out) is not known.
- **One worker was nearly idle for a second under a burst of 200 heavy queries**, at `3868891`. Why is not known.
- **Under lasting overload, runs to exact fall behind.** At `4f06b18`, three workers were pinned to one core for 100 s of
  `afar.py rush --rows 24000000`. The median wait for a usable answer was 23 s, and 12 queries of 593 had not
  ended after 60 s. No answer was wrong. At `37fa00a`, three machines of one core fell behind likewise. Neither was tried again.
- **A client that cannot resume gets the error `cut_off`** from a coordinator that is cut off, and must ask another itself. So it does when most workers
  and another coordinator are down together, which looks the same.
- **On 1,000 workers of one host, an earlier build's cancel missed its limit.** [On 256, nothing outlives a cancel](../bugs/k04-work-after-a-cancel.md), but 1,000 have not been run again.
- **Promise 2 does not hold for every possible table.** [Each search has found some that misled it](../../docs/intervals.md#what-no-sample-can-see).
- **The first lines of a resumed stream do not stand alone.** They have no rows, and repeat the token's fractions
  while the coordinator replays.
- **An exact-only query [repeats some of its work](../exact-work-across-a-loss.md#workers-and-losing-one) after a loss.** Its fractions count each row once.
  After two losses its coordinator also runs it alone, which no worker's failure stops, but the coordinator's does.
- **A coordinator that starts without [a quorum of the catalog's mirrors](../../deploy/README.md#setting-up) waits for one**, unless another coordinator is serving. That takes two hosts down
  of up to four, or four of the seven replicas of a large cluster, which also stops its changes. Every partition may have
  a copy in reach, but it cannot tell a sound catalog from one that has lost what only those hosts know. [The same holds](../bugs/d14-answering-in-doubt.md) after a pause.
- **A rolled-back catalog can lack a load for a while**, if every node that was told of the load is down, or has its whole file system rolled back with it, and only one host is down.
  [That looks just like a restart](../bugs/d14-a-witness-rolled-back.md), which must answer. An operator must then choose a history.
