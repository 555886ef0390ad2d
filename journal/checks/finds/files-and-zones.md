# Finds in the fixes of loads and of sessions' zones

Zones were compared with PostgreSQL 15. `t` is a TIMESTAMPTZ, `d` a DATE, and the session is in New York.
FE01-FE04 break promise 3. They are regressions in that the build before refused `SET TIME ZONE`.

- **FE01, wrong data stored.** `INSERT INTO x (t) SELECT d FROM e UNION ALL SELECT t FROM e` shifts EVERY row by the zone's offset, the instants too
  (19:25-05 is stored as 00:25-05). As a query, it is sent as a plain timestamp with UTC's clock. So are `CASE WHEN .. THEN d ELSE t END` and `VALUES (date), (timestamptz)`
  in a subquery. With `t` first all is right. Cause: until coercion the column has its first branch's type, Date32, so it is not marked as an instant (sql/src/instants.rs; `unite`, session_zone.rs:91, leaves the union's schema as it was).
- **FE02, wrong answer.** `SELECT v::DATE FROM (SELECT NULL AS v .. UNION ALL SELECT t ..)` gives UTC's day. So do `EXTRACT`, `date_trunc`, `v < '2026-03-07'`,
  `v + INTERVAL '2 day'` and an INSERT into a TIMESTAMP. Padding a union with NULL is plain use. Cause: `Writer::kind` (session_zone.rs:316) takes the type Null for no time.
- **FE03, wrong answer.** `date_trunc(lower('DAY'), t)`, or a unit from a CASE of constants, as a dashboard's template writes, truncates in UTC. session_zone.rs:234 does nothing where the unit is no literal.
- **FE04, wrong answer, small.** `COUNT(*) OVER (ORDER BY t RANGE INTERVAL '1 day' PRECEDING)` orders by local clocks (session_zone.rs:280), so in the repeated hour a frame takes in LATER rows and lacks earlier ones.
- **FE05, ordinary data refused; regression.** A ledger (`id,day,customer,kind,shipment,amount`), whose payments have no shipment and settle the invoices above, is refused as totals.
  So is a journal whose credit line has no cost centre. Such rows have their own id, day and kind. `--totals skip`, the first advice, drops every payment. Cause: `Below::new(.., false)` and `Above` (subtotals/runs.rs) allow any values in other fields.
- **FE06, rows silently missing; no regression.** `sync --where 'id = 1'`, then `sync` with a wider or no `--where`, even with `--follow-deletions`, succeeds and loads nothing. After `load --where` the same is now caught. filtered.rs notes no filter for a sync.
- **FE07, ordinary data refused; regression, small.** Rates `2.5, 2.10, 2.25, 3.2` "may be a version" (versions.rs, `Unquoted`). It takes a file with no whole number and no cents over 49; the advice works. No test.
- **FE08, totals load as data; REGRESSION.** If a report's FIRST `Total` is within 20% of its group's largest or least row and is no sum (distinct customers: 100, 80, Total 115), that row and every later `Total` load silently,
  unless the rule for unlabelled sums catches them, even if the word is `Subtotal`, and even with `--totals skip`. The build before refused or skipped them. Cause: `is_a_name` (csv/labels.rs:124): one near miss, and then "it has been one before". It also holds for words that are nobody's name.
- **FE09, values lost; REGRESSION.** With `--decimal comma --null 999`, the amount `999.000` (999,000) is stored as NULL. `adds_nothing` (read/values.rs:114) takes the point for a decimal mark whatever the column's notation.
- **FE10, wrong ids; REGRESSION.** `1.23457e+11` (awk, `%g`) and `1.23456789012346e+17` (R) now load into a BIGINT, as 123457000000 and 123456789012346000. Before, they were refused, as Excel's still is: values.rs:233 looks only for a capital E.
- **FE11, starvation (RB13 by a near route); no regression.** On a coordinator with one turn (`--memory=400`), a feed of 100,000 rows each 0.4 s keeps another user's INSERT waiting until it ends (24 s of 24; 0.6 s beside a feed of single rows).
  load/route.rs:160 resets `waited` with each full block, so a feed that fills a block each second never passes its turn on.
- FE01 also: `CREATE TABLE c AS SELECT CASE WHEN .. THEN d ELSE t END` makes a plain column with UTC's clock; a text as the first branch is sent so too; JDBC in Tokyo reads the CASE, and FE02's union, 9 hours off (as it did before).

## The changed tests
As strict or stricter: test_logical_types, test_guesses, test_load_turns, correct/files.rs, test_instants, test_types, test_answers, test_every_function, test_postgres. Not read: the moves out of test_open_files, and settings.rs.
- test_settings: `SET TIME ZONE -6` and a valid `PGTZ` lost their refusal; see that a test asserts their effect.
- test_result_types: the list test is as strict. `date - $1` now pins numeric, so asyncpg cannot bind a date there, which PostgreSQL allows.

## Held
160 random files with missing keys; 36 ROLLUP/CUBE files (a CUBE with NULL keys is refused even with skip); 13 sequences of --merge-schema and undo; merges with the coordinator killed;
FLOAT as pandas, DuckDB and PostgreSQL write it; load --where then sync, also after a restore; pandas' index with filters; some 700 comparisons with PostgreSQL (psycopg, asyncpg); JDBC on restored tables; an upgrade in place with a view and a projection.

## Leads
- `load --where`, a copy of the table, then `sync`: the rows that it had are doubled (as before).
- An index `year` beside a column `Year` is dropped silently. A pandas table sorted by pyarrow gets the years of the unsorted one (pandas does the same).
- Every TIMESTAMP of the build before is unmarked: `SET w = now()` stores UTC there and local time in a new table (documented).
- asyncpg is asked for text in `COALESCE(t, $1)` and `t - $1`. `EXTRACT(hour ..)` of `t UNION ALL '2026-01-01'` is UTC's.

Not tried: expiry by a retention during an undo, views that hide rows, object stores, Flight SQL.
