# Intervals: 86bae28b, 9bd96bc0, 6fd6dce5

No regression and no wrong exact answer was found. IC01 to IC03 are routes of AA01 that remain above 16M rows, and IC04 is what is left of AA02.
Of the 8 pytest cases, 7 fail and the control passes. All 8 fail on the last release. Causes are from reading the code.

## What held
- **Exact answers against DuckDB.** Tables loaded by the last release, upgraded, and given more large and tiny loads, with NULL and hot keys. 11 queries
  (aligned inner, left, full, anti and self joins, lookups, distinct, per-key groups, a median), each plain and resumed on another coordinator, 7 also with a focus.
  Six more runs had a worker killed or paused mid-query. No fraction fell. No log had a panic or a disagreement.
- **First intervals over HTTP** on those tables: 14 queries, 60 seeds each. Grouped ones covered 95% or more, and single cells 56 to 59 of 60.
- **A 17M-row keyed table backfilled under the last release:** 2 of 40 before the upgrade, 96 of 100 after, and the same with torn `clustering` notes. Added columns read rightly.
- **Picked rows:** PostgreSQL wrappers 270/270 (top 1, top 3, OFFSET, QUALIFY), Flight SQL 150/150, Python's first 20 rows 1,199/1,200, the terminal 100/100.
- **Curves and steps:** of 27 nested curves and windows, the 16 that stated intervals covered 99% or more. Of 7 steps, 6 ran to exact and FLOOR held 60/60.

## Changed tests
`crates/plan/tests/answers.rs` only gains a default field, and is as strict. `test_stored_order.py` was only reformatted by 6fd6dce5. None was removed.
The new `assert_held` allows five standard errors, so 30 runs pass at 77%, which would let IC02 through about half the time.

## Not tested
The console in a browser, coverage under faults, network cuts, projections, and the terminal's cents (only Python's formatter was tried).

## Leads
- `COUNT(*) FILTER (WHERE id IN (SELECT ..))` is refused with a raw dump of DataFusion's `InSubquery`. Not compared with the last release.
- `AVG(s / LAG(s))` over 120 days states no first interval if the first day's NULL is left in. Not compared with the last release.
- Python's `str(Estimate(0.0, 0.0, inf))` raises OverflowError. I saw no server send such a cell.
- A 4M-row sum took 0.21 core-seconds to exact against 0.03, and an aligned join 0.8 against 0.25. The builds may differ in optimisation, so measure with like builds.

## IC01: pasted ids of a LIMIT still line up with the sampler in a table of over 16 million rows

**Promise** B9, B10 (AA01 by another route; not in the journal's "What stays" or docs/estimator.md).

**How it shows.** 17M rows, `--shard-key id`. Take `SELECT id FROM s LIMIT 10000` and paste the ids:
`SELECT COUNT(*) FILTER (WHERE id IN (...)) FROM s` states 0 [0, 114] for 10,000. 1 of 20 first intervals hold.
Control: 10,000 ids from a range with a step hold 20 of 20.

**Cause.** `singles_out_rows` (plan/online/design.rs) looks only at the keys of lookups. A list of literals in a filter, a measure or a
group key names the same rows, and no segment can tell either.

**Last release:** has it too (AA01).

The same with no shard key (4 of 40), and with `AVG(CASE WHEN id IN (...) ..)` at a stop at 1% (0 of 20). At 2M rows with no shard key it holds (40 of 40).

## IC02: a backfill by UPDATE covers 77% in a large table with no shard key

**Promise** B9, B12. Issue 49 names "backfills by UPDATE". Not in "What stays".

**How it shows.** 17M rows, no shard key. `UPDATE n SET flag = 1 WHERE id IN (<the ids of LIMIT 10000>)`, then
`SELECT COUNT(*) FILTER (WHERE flag = 1) FROM n`: 307 of 400 first intervals hold (45 of 60 on another load), such as 9,568 ± 132 for 10,000.
Half-widths run from 130 to 1,500. Controls: evenly spread ids 383 of 400; the same backfill on 2M rows 377 of 400.

**Cause** (from the code and the widths, not traced). A keyless driver is never scattered above 16M rows: `is_ranged` is false for it, and `judge`
passes it as "just shuffled". The shuffle is only within the rewritten partition, so all flagged rows lie in one partition, whose few pairs
give the whole variance. The degrees of freedom go by the rows of all partitions. The journal's "16 degrees of freedom, 94.4%, in any table" does not hold there.

**Last release:** has it too (308 of 400; the pytest case gave 266 of 400 on the new build).

## IC03: a lookup by shard key is not scattered if it names the aligned partner's copy of the key

**Promise** B9; docs/estimator.md: all partitions are scattered "if a lookup's key is a column that names single rows or small shard keys".

**How it shows.** `ev` has 17M rows, 20 for each `ship`, and an `invoice` that is one to one with `ship`. `sh` has a row for each ship. Both are sharded by `ship`.
`aud` is `SELECT DISTINCT invoice, ship FROM (SELECT * FROM ev LIMIT 100000)`. First intervals of
`SELECT COUNT(a.invoice) FROM ev JOIN sh ON sh.ship = ev.ship LEFT JOIN aud a ON ...`:

| ON | held |
|---|---|
| `a.ship = ev.ship` (control) | 20 of 20 |
| `a.ship = sh.ship`, the same join | 9 of 20 |
| `a.invoice = ev.invoice` | 9 of 20 |

This is the shape of the headline query.

**Cause.** `singles_out_rows` (plan/online/design.rs) accepts only columns with `input == chain.driver`. Its recursion sees the links inside an aligned
chain, but not a later link of the outer chain whose key comes from the aligned table. And a twin of the shard key gets `NAMED_ROWS` (16), though whole keys have up to 64 rows.

**Last release:** has it too, and fails the control as well. On the new build the pytest cases gave 33 and 41 of 100.

## IC04: a wrapper that picks by keys still loses a small group, or stops when it is rough (what is left of AA02)

**Promise** C11, B23; docs/clients.md: "If it filters by a key, `until` is about all groups". Lesser: (b) and (c) may be read as documented.

**How it shows**, over PostgreSQL with `until=5%`, around `(SELECT lane, AVG(price) AS price FROM q GROUP BY lane) d`. Lane 100 has 1,000 rows of 2M, and lane 200 one. Each 3 of 3.

- (a) A pivot, `MAX(price_low) FILTER (WHERE lane = 100), MAX(price_high) FILTER (..)`, gives [285, 658], or ±40%. With `WHERE lane = 100` it meets the target.
- (b) `ORDER BY lane DESC LIMIT 1` ("the latest day") gives lane 100 at ±19%. The answer is lane 200.
- (c) Without lane 100, `WHERE lane IN (1, 200)` gives only lane 1.

**Cause.** server/picking.rs sets `is_by_keys` only at a `Filter`, not at an aggregate's FILTER or a limit in key order. whole.rs asks again only if a column is wholly NULL.

**Last release:** fails both pytest cases too, which check the width in (a) and (b). (c) has no case, and was not run there.
