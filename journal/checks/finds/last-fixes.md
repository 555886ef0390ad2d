# The last fixes
No regression found that loses data, answers wrongly, ruins the catalog or hangs. One narrow find: LC01.

## Held
- 8dd88360: 1,423 INSERTs beside 170 whole-table UPDATEs on two coordinators: exact totals, no error, slowest INSERT 0.21 s (whether a claim was made was not checked).
  `--merge-schema` with 14 types, `--replace`, `--replace-where`, a load id, empty files: same rows and refusals as the last release. Eight racing loads of one new column all pass.
  A refused load adds no column. 15 changes before a Flush (psycopg pipeline). `ORDER BY $1`.
- 6ec4a933: restores of tables with an ended retention, with no rows, and with their newest rows deleted.
- 64b09a6f: a reader's running queries end exact through an unrelated grant, a replaced and dropped view, a rename and a drop. No REVOKE of a running query was tried.
- 3e2e159b: 168 correlated totals equal DuckDB's.
- eed4e924: date and interval parameters in arithmetic. A list with and without a cast is refused, as in the last release.
- 6f2e39c0: 14 of 15 CSV files with totals or titles end as in the last release.
- 56af2557, a4963553: 20 aligned joins with hot keys, focused or not, end at DuckDB's answer. Intervals were not checked.

## Minor (no pytest case)
- New, seen twice: `--merge-schema` loads that race with different new columns fail (as before), and say to run again to resume. That loads the right rows, but
  leaves `p (loading ...)` tables behind in SHOW TABLES. The last release leaves none for such small files.
- New refusal, with advice: one column whose name has a space and whose first value is NULL (`full name\n\nann\nbob\ncid`). The last release loads it.
- In both releases `a,120 / North Total,120 / b,75 / c,31 / South Total,106` is loaded with its subtotals.

## as_saved.rs: both replacements are as strict (read, not run)
- a4963553: all spellings stay, and are still compared by whole batch, with the schema. Zoned ones must now also match the instant's mark. One case is no longer
  exercised here: zoned texts into an existing unmarked TIMESTAMP column, as an upgraded table has.
- d35f4735: the clean file says 1.2 for 1.200, the same number, and two refusals are added. It records a deliberate, documented change: a comma-separated file with
  `1.200` beside `950` was read without a flag, and is now refused.

## Not tried
67acd208 and 7bde060c were only read, apart from plain restores: frozen disks, cuts, resumed restores, inner views. Also JDBC, a cancel under TLS, a coordinator
lost during a claim, and 95560832's strays and NaN.

## LC01: a restore confirms a jump whose earlier rows are away, and reloaded rows expire
**Promise.** docs/loading.md, "A jump of the newest day": a retention counts from before the gap until the newer rows are removed or confirmed.
**How it shows.** Days 0-29, retention 29 days; load days 700-709 (held); DELETE days 0-29 to load them again; backup; restore. The jump is gone
from the status. Days 0-29 are then loaded, acknowledged, and all expire. Seen twice (into the same and a fresh cluster). Without the restore they stay.
**Cause (by reading).** The two halves of 6ec4a933 do not meet: `jumps::follow` holds only if `jumped_to.is_some()`, and a backup keeps only the
reckoning's `day`. `confirm_newest_day` restores it with `jumped_to: None`.
**Last release.** Not run. It is a gap in the new fix, with no sign of a regression. The trigger is narrow.
**Test.** test_late_finds.py::test_lc01_*: [True] fails, [False] is the control.
