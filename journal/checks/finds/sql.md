# Tester `sql`: commits 81106448 and 7a97f281

Finds: EC01 to EC09. Worst: EC02 (rows deleted after an upgrade), EC03 (wrong answers), EC01 (sound queries fail). All three are regressions.

## What held
- About 900 random correlated totals (NULLs, no partner, constants, HAVING, EXISTS, IN, NOT IN, derived tables). 692 were answered, all as
  DuckDB answers. 194 were refused, as by the last release. DuckDB failed 20. About 90 more queries were written by hand.
- 581 random windows over 40,000 rows (IGNORE NULLS, percentiles, BOOL_OR; ROWS, RANGE, GROUPS; long runs of peers) equal DuckDB.
- IGNORE NULLS and long runs of peers grow about linearly from 400,000 to 2 million rows. A rolling median takes 1.2 s for 400,000 rows.
  At 2 million I cut it off at 6 s, so its growth is not measured.
- Nine correlated totals have estimates wherever the last release has them, and the four intervals held the truth.
- JDBC outside UTC: instants through views, copies, JSON, CSV, INT96, `--merge-schema`, export and load, joins, HAVING and QUALIFY.
  26 statements gave steady answers over 14 runs, in two zones.
- Appending files with and without zones behaves as before. So do Flight's and an export's timestamp types. Types around bounds are right.

## Changed tests
- `exact_only.rs`, `test_liveness.py`: another slow window, same assertions. As strict, but they no longer cancel a rolling percentile.
- `inherited.sql`, `optimiser.sql`, `test_waits.py`, the xfail removed in `test_remnants.py`: stricter. `text.rs`'s precisions: as strict.
- `test_runaways.py`: stricter on the answer, but it no longer cancels a window that ignores NULLs. Fair, since it now ends in a second or two.
- `test_time_zones.py`: the dropped refusal is now an answer, which equals DuckDB's for both the skipped and the repeated hour.
- `test_remnants.py::test_a_parameter_that_drivers_send_is_read`: the real JDBC test that replaces the xfail is stricter outside UTC. But a JVM in
  UTC whose `setTimestamp` has another zone's Calendar is still refused, even beside a TIMESTAMPTZ, and the xfail that stood for that is gone.

## Leads
- `substring('Oslo' from (length('Oslo')+1-6))` was DuckDB's `o` and is now `Oslo` for every client. It is documented, but hangs on the spelling.
- `INTERVAL (TRY_CAST('3000000000' AS INT)) SECOND` adds 95 years, and is NULL in DuckDB: `literals::as_count` drops the cast.
- JDBC's `setDate` in Tokyo beside an instant is UTC's midnight, as before, while `setTimestamp` now keeps its offset (W12).
- `x IN (SELECT AVG(y) .. WHERE b.k = a.k AND y = a.x GROUP BY b.k)` in a select list fails in DataFusion's words, as before.
  So does `INTERVAL (-2) DAY`. `TIMESTAMPTZ '2026-01-01 12:00+02'`, with no seconds, is refused, as before.
- `(SELECT MAX(s)::INT FROM b WHERE b.s = a.s)` fails on groups that no outer row asks for, as before.
- Not tried: Ibis, the Python client's frames, `sync` of instants, faults, and the memory of `PeersExec`, whose code reserves nothing.

## EC01. REGRESSION: in a correlated total, a CASE or COALESCE no longer guards its branch
**Promise.** B15, B30. **Last release:** answers as DuckDB does.
**How it shows.** `SELECT id, (SELECT CASE WHEN SUM(n) = 0 THEN 0 ELSE 100 // SUM(n) END FROM b WHERE b.k = a.k) FROM a` fails with
`division_by_zero` if any group's sum is 0. So do `%`, `CASE WHEN MAX(s) = '5' THEN MAX(s)::INT END` (`bad_value`),
`CASE WHEN MIN(n) > 1 THEN sqrt(MIN(n) - 2) END`, a guarded product (`overflow`), and `COALESCE(MAX(n), MAX(s)::INT)`.
**Cause.** `Total::split` (sql/src/totals.rs) walks down through the CASE, finds that the branch `is_null_for_no_rows`, and lets it
*stay* below the join. There it is computed for every group, apart from its guard. Inside a conditional, only what cannot fail (a mean, a bare aggregate) may stay.
**Test.** `test_EC01_*`.

## EC02. REGRESSION, loses rows: JDBC's offset is silently dropped beside every TIMESTAMPTZ column of the last release
**Promise.** B14, B28, B30. **Last release:** refuses the statement, and deletes nothing.
**How it shows.** On the last release: `CREATE TABLE stops (t TIMESTAMPTZ)`, one row at 12:00 UTC. Upgrade in place. JDBC in Tokyo runs
`DELETE FROM stops WHERE t < ?` with `setTimestamp(12:00 UTC)`. The row is deleted: the parameter was read as 21:00.
With the same table made by this release, the parameter is read as 12:00. No notice, and no step in the changelog.
**Cause.** `TimeKind::of` takes a column with no mark for a local time, and `asked::type_for_offset` then drops the offset. Every column of an
earlier release has no mark, whatever it was declared or loaded as. Mark new local columns too, and keep the refusal where the kind is unknown.
**Test.** `test_EC02_*` (set BALLPARK_LAST_RELEASE).

## EC03. REGRESSION, wrong answer: JDBC's offset is dropped beside some instants
**Promise.** B14; clients.md ("counts beside a `TIMESTAMPTZ`"). **Last release:** refuses each.
**How it shows.** JDBC in Tokyo, `setTimestamp`, `t` a new TIMESTAMPTZ column. `WHERE t = ?` finds the row. These find none, with no error:
- an outer column: `EXISTS (SELECT 1 FROM b WHERE k = o.id AND o.t = ?)`, and the same in a correlated total;
- `t = ?` in the recursive term of `WITH RECURSIVE`;
- `to_timestamp_millis(n) = ?`, `to_timestamp_seconds(n) = ?`, `from_unixtime(n) = ?`, though `to_timestamp(n) = ?` is right.
**Cause.** What `instants.rs` cannot follow defaults to `Local`, which drops the offset. `parameters::add_time_kinds` passes an empty outer
scope (`of_inputs(node, &[])`); a recursion's work table has no kinds; only `now` and `to_timestamp` begin an instant. As in EC02, unknown must mean a refusal.
**Test.** `test_EC03_*`.

## EC04. REGRESSION: a local time is sent as an instant if any operand is one
**Promise.** B14, B30. **Last release:** right in the tested cases.
**How it shows.** JDBC in Tokyo reads `nvl2(t, wall, wall)` and `NULLIF(wall, t)` nine hours from how it reads `wall`.
psycopg gets `to_local_time(t::TIMESTAMPTZ)`, whose purpose is to drop the zone, as an aware time. Rare SQL.
**Cause.** The last arm of `instants::of_expr` takes the greatest kind of all operands, also of those that are only tested.
**Test.** `test_EC04_*`.

## EC05. Wrong answers from a list parameter that is cast
**Promise.** B14. **Last release:** refuses both.
**How it shows.** psycopg:
1. `d = ANY($1::NUMERIC[])` with `[Decimal("0.2501")]` finds the row with 0.25. The scalar `$1::NUMERIC` is refused for this very loss
   (CHANGELOG), and so is the list from pg8000, which states no type. DuckDB rounds too; PostgreSQL finds none.
2. `d = ANY($1) OR k = ANY($1::INT[])` with `[0.25]` lacks the row with d = 0.25, which DuckDB has.
**Cause.** 1. `lists::items` writes `CAST(CAST(..) AS NUMERIC)`, which the guard apparently does not take for a parameter.
2. `text::with_lists_after_in` keeps one cast for each parameter, the last, and applies it in every place.
**Test.** `test_EC05_*`.

## EC06. With the real asyncpg, common parameters still fail (CA30 is done in part)
**Promise.** Issue 52, part 8. **Last release:** fails them too. Comparisons with numbers, dates and booleans now work, and so does LIMIT.
| Statement | Outcome | Cause |
|---|---|---|
| `ts > now() - $1`, `ts + $1` (timedelta), `ts + INTERVAL '1 day' * $1`, `dt + $1` | Describe fails, mostly in DataFusion's words | It is planned with a bare NULL |
| `dt - $1` (3) | asked for as a date | the neighbour's type |
| `SELECT id % $1` (2), `id * $1` (1.5), `id + $1` (2^40), `$1 * MAX(id)` (0.05) | "cached statement plan is invalid" | The column is described with NULL, and the value gives it another type |
| `id = ANY($1)`, `ANY($1::INT[])`; a list of texts works | "call set_config by itself" | asyncpg looks the array's type up, and first sets `jit` |
| `t > $1`, TIMESTAMPTZ column, aware datetime | "can't subtract offset-naive and offset-aware" | asked for as `timestamp` |
| `id / $1`, `id // $1`, `round(x, $1)`, `COALESCE(x, $1)`, a UUID or a time beside its column | "expected str" | asked for as text |
| `dt >= $1` with a datetime at 15:00 | cut to its day: 10 rows, DuckDB and psycopg 9 | asked for as `date`, as PostgreSQL would |
**Test.** `test_EC06_*`, for the first row. The third does not show through libpq, which describes each portal. With asyncpg: `await db.fetchval("SELECT k % $1 FROM a", 2)`.

## EC07. REGRESSION by design, with no upgrade step in CHANGELOG.md
**Promise.** B30. Each of these worked on the last release. Neither commit touches the changelog.
- psycopg gets aware times where it got naive ones: `MAX(t::TIMESTAMPTZ)`, `date_trunc('day', t::TIMESTAMPTZ)`, and `SELECT * FROM v` of a view
  that casts. In the last the query names no such type, and `information_schema` and `pg_attribute` still say `timestamp without time zone`.
- JDBC outside UTC: `getObject(1, LocalDateTime.class)` of a newly loaded column with zones throws "Cannot convert the column of type TIMESTAMPTZ".
- asyncpg could pass only texts. `dt = $1`, `ts > $1`, `x = $1` (a double) and `$1::INT` now refuse a text.
- `DBNAME.public.t`, with the name that the client connected to, is "no table" (CA34).
The README's known issues still say that `setTimestamp` is refused, and that `getTimestamp` is off for a table's instants.
**Test.** `test_EC07_*`, for the first.

## EC08. REGRESSION, small: two STRING_AGGs whose orders differ only by a key of the grouping are refused
**Promise.** B30. **Last release:** answers as DuckDB does. sql.md lists the refusal, the changelog does not.
`SELECT k, string_agg(s, ',' ORDER BY n), string_agg(s, '|' ORDER BY k, n) FROM b GROUP BY k`: "need their rows in different orders".
**Cause.** `refusals::check_step` compares the orders without dropping the grouping's keys. **Test.** `test_EC08_*`.

## EC09. Wrong answer, small: a uint64 parameter over Flight SQL is no integer
**Promise.** B14. **Last release:** refuses it.
`SELECT $1 // 2` with a uint64 of 7 is 3.5, and with a uint32 it is 3.
**Cause.** `flight.rs::literal` writes it as `DECIMAL(20, 0)`. Use BIGINT where it fits, or else HUGEINT. **Test.** `test_EC09_*`.
