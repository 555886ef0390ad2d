# Clients and connectors: CB01 to CB25

Each has a file of its own, and a test in `test_client_finds.py`, which runs from `tests/defects` in 75 s. It needs Java, Debian's JDBC driver (42.5.5) and `cryptography`.
29 cases fail, and the one that passes is CB13's control. Causes are under `crates/`, but for Python's.

The gravest: CB16, CB13, CB04, CB01, CB02 and CB24. CB02 and CB03 share a cause in part, as do CB10 and CB17, and CB08 and CA48.

| Id | Kind | What happens |
|---|---|---|
| CB01 | wrong answer | With `until`, JDBC outside UTC reads a plain timestamp hours off |
| CB02 | other promise | A JDBC prepared statement works four times, and then fails |
| CB03 | other promise | A prepared statement's decimals outgrow the scale that JDBC was told |
| CB04 | security | A sign-in while the tokens file is unreadable loses its groups for 12 hours |
| CB05 | security | A groups claim that is one text counts as no group |
| CB06 | security | A provider's group called `public` lifts the limits of a user's other groups |
| CB07 | other promise | Nobody can sign in if the client secret has a `+` |
| CB08 | security | A session has the rights of a token's user who is given its name later |
| CB09 | security | Sessions that a change of `--oidc-role` signed out come back |
| CB10 | wrong answer | `EXPLAIN` of a query that selects bounds runs it, and such a change is an internal error |
| CB11 | wrong answer, small | A number in a table's name is reported as a count of rows |
| CB12 | other promise | Some of JDBC's metadata throws |
| CB13 | lost data | Ctrl-C does not stop a DELETE whose session has run out meanwhile |
| CB14 | lost data | Python loads one record as its letters |
| CB15 | wrong answer | A decimal parameter rounds stored values |
| CB16 | promise 5 | A PostgreSQL batch goes on running after its client has hung up |
| CB17 | wrong answer | `now()` has two values in a query that selects bounds |
| CB18 | wrong answer, small | A shown interval leaves out the true value beyond ten digits |
| CB19 | other promise | A thousand parameters after IN are refused over PostgreSQL and Flight SQL |
| CB20 | other promise | An export that fails is in the history as `done` |
| CB21 | other promise | An Azure blob that was loaded by name "has changed" for `sync` |
| CB22 | wrong answer | JDBC's `{fn right(s, n)}` cuts a text that is shorter than n |
| CB23 | other promise | Python does not pass over a proxy whose error is JSON |
| CB24 | lost data | Flight SQL ignores surplus parameters |
| CB25 | wrong answer | An embedded file's copy is kept under a condition on `now()` |

## What held

| Tried | Count |
|---|---|
| JDBC batches (sound, failing, cancelled by a time-out), transactions and REPEATABLE READ cursors, through two coordinators on etcd, while nodes of all roles were killed and paused, and clients' connections were held up and reset by a proxy. No acknowledged row was lost, doubled or missed by a later read. No batch that failed with a definite error stayed. | 2 runs, 142 faults, 2,789 batches, 720 transactions, 987 reads |
| JDBC parameters of 28 kinds beside PostgreSQL, in comparisons and casts, and nine kinds in UPDATEs: in five zones, in text, binary and simple mode. They differ only in a decimal's places, and as the manual, W12, W20 and W69 say. | 30 statements each |
| JDBC batches of 20 and 300, with and without a bad row, under five sets of options. Counts and rows were PostgreSQL's, but for the refusals that the manual lists. | 20 |
| Fetch sizes, `setMaxRows`, savepoints, `autosave` and read-only connections | 10 sets of options |
| ID tokens with a wrong audience, issuer, nonce, expiry or address were refused. Sessions with 225 and 600 groups work by all three ways in. | 17 |
| A query that waits 58 s, past its session's end, reaches exact over HTTP, Python, PostgreSQL and Flight. | 4 |
| A DELETE is cancelled in time while its coordinator is stopping, by PostgreSQL and the terminal. | 2 |
| Parameters as arguments of functions, beside literals, by psycopg, ADBC, Flight and Python: the same value, or a refusal | 43 |
| Rows of mixed types in one INSERT keep their digits. | 8, by three ways in |
| `until`, `max_rows` and `resume` on changes; changes inside EXPLAIN, WITH and parentheses | 11 |
| Odd CSV, JSON, Parquet and folders: right, or refused, but for the leads below | 49 |
| `sync`, `load`, `export` and a Delta table on mocks of Azure and Google's store. Only CB21, and FA41. | 17 commands |

## Seen, with no test

- FA41 holds for Azure too: `az://` and `azure://` together load every file twice.
- A folder with a hand-written `_spark_metadata` loads a file that it does not list.
- In CSV, the codes `12E3` and `1200E1` become one number, as in FA36.
- An ID token is taken whose `nbf` is in the future, or whose `azp` is another client.
- A difference of timestamps is sent as `-PT91800.5S` though `IntervalStyle` is `postgres`. `new PGInterval` reads that as zero.
- JDBC cannot read `+10000-01-01` or `-0002-10-24` as text, though it can in binary. It cannot `getObject` a TIME as `LocalTime`, or a UUID as one.
- `{fn length}`, `{fn ltrim}`, `{fn rtrim}`, `{fn dayname}`, `{fn monthname}` and `current_user` are refused. So are `date_diff($1, ..)` and `ESCAPE $1`.
- In `pg_catalog`, `'{"a,k"}'` is two items, `oid::regclass` and `::regtype` are numbers, `current_setting('server_version_num')` is NULL, and `getTablePrivileges` is empty. `\dp` fails.
- After its session has run out, ADBC's `close()` raises, though the rows have all come.

## Leads, and what was not tried

- With over 200 groups, a sign-in keeps those that its coordinator's known catalog names. One that is cut off from the catalog should drop a group that has just been limited. Not run.
- CB13's one cancel may also be lost to a 404, or to three quick 503s.
- Two tabs that sign in at once share one cookie, so by the code both can fail.
- ADBC's Flight driver without `autocommit=True` may let `rollback()` do nothing.
- Not tried: sign-in in a browser or under TLS, a real provider or store, newer JDBC drivers, pools, Flight SQL's own JDBC driver, cuts between nodes, and workers that read Azure or Google's store.

## CB01: With `until`, JDBC outside UTC reads a plain timestamp hours off

- **Kind:** wrong answer.
- **Promise:** D105, D36.
- **How it shows:** In Los Angeles, `SET ballpark.until = '1%'`, then `SELECT now(), SUM(price), date_trunc('month', sold) .. GROUP BY 3`. `getTimestamp` gives 31 March, 17:00, for April. This is not W11: the column is no instant.
- **Trigger left out:** With no `until`, or no `now()`: right.
- **Cause:** server/src/postgres/values.rs:45 passes a width that includes the `_low` and `_high` columns. sql/src/times.rs:95 also counts items back from that end, so the column 2n places after an instant becomes `timestamptz`.
- **Test:** `test_client_finds.py -k CB01`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB02: A JDBC prepared statement works four times, and then fails

- **Kind:** other promise.
- **Promise:** D105.
- **How it shows:** With default settings and any `setDate` parameter, the driver describes the statement at its fifth run. `to_char(sold, ?)`, `date_part(?, sold)` and `lag(id, ?)` then fail every time. `SUM(price * ?)` is described with too small a scale, so `getObject` throws at that run.
- **Trigger left out:** With a `LocalDate`, or on PostgreSQL: right.
- **Cause:** server/src/postgres/mod.rs:347 plans the statement with NULL for every parameter.
- **Test:** `test_client_finds.py -k CB02`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB03: A prepared statement's decimals outgrow the scale that JDBC was told

- **Kind:** other promise.
- **Promise:** D105.
- **How it shows:** `SUM(price * ?)` is run six times with 2, then with 1.075. `getScale` says 2 for 21.48925. With `binaryTransfer=false`, `getObject` throws.
- **Trigger left out:** After two runs: right.
- **Cause:** server/src/postgres/mod.rs:429 compares types without their modifiers, which follow the bound value. PostgreSQL gives no modifier for a computed numeric.
- **Test:** `test_client_finds.py -k CB03`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB04: A sign-in while the tokens file is unreadable loses its groups for 12 hours

- **Kind:** security.
- **Promise:** D45, D48.
- **How it shows:** `contractors` has `max_queries = 0`. While the tokens file is missing for a moment, as when it is distributed, a member signs in. The session lacks every group that `--oidc-role` does not name, and is served afterwards. By the code, others lose their groups' grants the same way.
- **Trigger left out:** With the file in place: refused as shut out.
- **Cause:** server/src/oidc.rs:142 takes an error of `tokens.user` to mean that the group is a token's user. It should fail the sign-in.
- **Test:** `test_client_finds.py -k CB04`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB05: A groups claim that is one text counts as no group

- **Kind:** security.
- **Promise:** D45, D48.
- **How it shows:** With `"groups": "contractors"`, as some providers write a lone group, and a role by `public`, a member of a group that is shut out is served.
- **Trigger left out:** As a list of one: refused.
- **Cause:** server/src/oidc.rs:262 takes only an array, and ignores anything else.
- **Test:** `test_client_finds.py -k CB05`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB06: A provider's group called `public` lifts the limits of a user's other groups

- **Kind:** security.
- **Promise:** D45.
- **How it shows:** ALL has `max_queries = 10`, and `contractors` 0. A contractor whose provider also lists `public` is served.
- **Trigger left out:** Without that group: refused.
- **Cause:** cluster/src/access/caller.rs:129 then counts ALL's value among the groups', of which the largest wins.
- **Test:** `test_client_finds.py -k CB06`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB07: Nobody can sign in if the client secret has a `+`

- **Kind:** other promise.
- **Promise:** D48.
- **How it shows:** The mock provider decodes Basic credentials as RFC 6749, 2.3.1 says, and answers `invalid_client` to the base64 secret `q8+Zr/4w==`. No real provider was tried.
- **Trigger left out:** A plain secret: signed in.
- **Cause:** server/src/oidc.rs:180 does not form-encode the id and the secret.
- **Test:** `test_client_finds.py -k CB07`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB08: A session has the rights of a token's user who is given its name later

- **Kind:** security.
- **Promise:** D113, D114.
- **How it shows:** With `--oidc-name-claim preferred_username`, somebody signs in as `etl`. A token's user `etl` is then made, and the session reads that user's private saved queries. It was a lead beside CA48, which is of groups.
- **Trigger left out:** A sign-in after the token: refused.
- **Cause:** server/src/oidc.rs:137 looks only at sign-in. gateway.rs `caller` does not look again.
- **Test:** `test_client_finds.py -k CB08`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB09: Sessions that a change of `--oidc-role` signed out come back

- **Kind:** security.
- **Promise:** D48, in its stricter reading.
- **How it shows:** Change `--oidc-role`: an admin's session is refused. Put the flag back: it works again. So a passing change cannot end a leaked session.
- **Trigger left out:** While the flag differs: refused.
- **Cause:** server/src/oidc.rs:90 derives the key from the flags and a fixed secret, with no epoch.
- **Test:** `test_client_finds.py -k CB09`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB10: `EXPLAIN` of a query that selects bounds runs it, and such a change is an internal error

- **Kind:** wrong answer.
- **Promise:** D93, D106, D52.
- **How it shows:** `EXPLAIN SELECT mean_low FROM (SELECT AVG(price) AS mean ..) d` gives the query's rows, over PostgreSQL and Flight SQL. `CREATE TABLE AS`, `CREATE VIEW` and `INSERT` of it fail over Flight as INTERNAL, "only a query has a plan".
- **Trigger left out:** Without `_low`: a plan, and a table.
- **Cause:** server/src/whole.rs `wrapper` takes any statement, and wrapper.rs:120 plans it as a query.
- **Test:** `test_client_finds.py -k CB10`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB11: A number in a table's name is reported as a count of rows

- **Kind:** wrong answer, small.
- **Promise:** D105.
- **How it shows:** `CREATE`, `ALTER` and `DROP TABLE "plan 2025 q1"` give an update count of 2025.
- **Trigger left out:** With no number: `CREATE TABLE`.
- **Cause:** server/src/whole.rs:309 parses the count from the result's words.
- **Test:** `test_client_finds.py -k CB11`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB12: Some of JDBC's metadata throws

- **Kind:** other promise.
- **Promise:** D105, which lists JDBC's metadata.
- **How it shows:** `getSQLKeywords`, `getMaxColumnNameLength` and `getClientInfoProperties` fail. A `PGInterval` cannot be bound: "Unknown type interval". The tests have the first two.
- **Trigger left out:** On PostgreSQL: answered.
- **Cause:** The first meets the limit of 4,096 bytes on a text. server/src/postgres/pg_catalog/views.sql has no `typlen`, and no types `name` or `interval`.
- **Test:** `test_client_finds.py -k CB12`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB13: Ctrl-C does not stop a DELETE whose session has run out meanwhile

- **Kind:** lost data.
- **Promise:** B20, D103, D104.
- **How it shows:** `ballpark query 'DELETE ..'` waits for a paused worker, and its session expires. Ctrl-C comes 2.5 s before the worker does. The rows are deleted all the same, and the cancel's refusal is never shown. By the code, a revoked token, or a coordinator that lacks the token, does the same.
- **Trigger left out:** With a session that is still valid: nothing is deleted.
- **Cause:** ballpark/src/client/interrupt.rs:47 sends one cancel, ignores its outcome, and keeps the statement's connection open. Closing it would have cancelled.
- **Test:** `test_client_finds.py -k CB13`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB14: Python loads one record as its letters

- **Kind:** lost data.
- **Promise:** D1, D105.
- **How it shows:** `load("lanes", {"origin": "OSL", "destination": "BER"})` is acknowledged, and stores (O, B), (S, E), (L, R). It takes texts of equal length, or one column. It is akin to CA10.
- **Trigger left out:** With lists: right.
- **Cause:** python/ballpark/_client.py `load` lets Arrow iterate a text as a column.
- **Test:** `test_client_finds.py -k CB14`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB15: A decimal parameter rounds stored values

- **Kind:** wrong answer.
- **Promise:** B14, D105.
- **How it shows:** `COALESCE(rate, $1)` of a DECIMAL(38, 18), with -9999999999999999999.99, gives 0.12345678901234568 for 0.123456789012345678. So does `GREATEST`. It takes a parameter near the column's full width.
- **Trigger left out:** As a literal, and in DuckDB: right.
- **Cause:** server/src/text.rs:143 counts the sign and the point as digits, so the common type gives up places.
- **Test:** `test_client_finds.py -k CB15`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB16: A PostgreSQL batch goes on running after its client has hung up

- **Kind:** promise 5.
- **Promise:** B22, B20, D35.
- **How it shows:** A JDBC client is gone 0.3 s into `executeBatch` of 250 INSERTs. Rows went on arriving for 7 s, up to 236 of them, and were taken back by 13 s. The test counts the statements that begin over 2 s after the hang-up, so slow cores do not explain it.
- **Trigger left out:** A batch of six: none.
- **Cause:** server/src/postgres/wire.rs:131 stops reading at 32 messages, so it does not meet the end. Its heartbeat's 700 ms begin anew with each statement, so short ones never send it.
- **Test:** `test_client_finds.py -k CB16`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB17: `now()` has two values in a query that selects bounds

- **Kind:** wrong answer.
- **Promise:** B14, D106.
- **How it shows:** `SELECT mean_low FROM (SELECT now() AS asked, AVG(price) AS mean ..) d WHERE asked <= now()` has no row.
- **Trigger left out:** With `mean`: one row.
- **Cause:** server/src/wrapper.rs:120 plans the outer part at a time of its own.
- **Test:** `test_client_finds.py -k CB17`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB18: A shown interval leaves out the true value beyond ten digits

- **Kind:** wrong answer, small.
- **Promise:** D32.
- **How it shows:** Python shows each estimate of a MAX of 123456789.96 as `123,456,790 ± 0`. That was seen on a cluster, and the test asks `Estimate` alone. By the code, `≥` and `≤` round the wrong way too, and so does the terminal. It is akin to KA03.
- **Trigger left out:** 1234.96: right.
- **Cause:** python/ballpark/_update.py `Estimate.__str__` and ballpark/src/client/digits.rs `estimate` round to the nearest, and not outward.
- **Test:** `test_client_finds.py -k CB18`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB19: A thousand parameters after IN are refused over PostgreSQL and Flight SQL

- **Kind:** other promise.
- **Promise:** D34, D105.
- **How it shows:** `id IN (?, ?, ..)`, as ORMs write it, fails with "over 5000 words and operators".
- **Trigger left out:** 500 parameters, 2,000 over HTTP, and 40,000 literals: answered.
- **Cause:** server/src/text.rs `bind` writes `(CAST('1' AS INTEGER))` for each. Only lists get plain digits.
- **Test:** `test_client_finds.py -k CB19`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB20: An export that fails is in the history as `done`

- **Kind:** other promise.
- **Promise:** D46.
- **How it shows:** A table is exported while its only worker is down. No file is written, and `query_history` says `done`.
- **Trigger left out:** One that succeeds is `done` too.
- **Cause:** server/src/http/export.rs:118 audits `rows_of`, which returns before anything is read.
- **Test:** `test_client_finds.py -k CB20`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB21: An Azure blob that was loaded by name "has changed" for `sync`

- **Kind:** other promise.
- **Promise:** D6, D7.
- **How it shows:** `load t az://lake/in/a.csv`, then `sync t az://lake/in`: it stops, and advises `--follow-deletions`, which replaces all rows. Shown on a mock that quotes an ETag in headers and not in listings, as files.md says Azure does.
- **Trigger left out:** Quoted alike, and on a mock of Google's store: in step.
- **Cause:** lake/src/list/folder.rs:228 keeps the ETag as it was spelled.
- **Test:** `test_client_finds.py -k CB21`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB22: JDBC's `{fn right(s, n)}` cuts a text that is shorter than n

- **Kind:** wrong answer.
- **Promise:** D105. The SQL that the driver sends has DuckDB's answer, as D88 says, so the two promises pull apart.
- **How it shows:** `{fn right('Oslo', 6)}` is `o`. PostgreSQL keeps the whole text. The test accepts a refusal.
- **Trigger left out:** With 4: right.
- **Cause:** The driver sends `substring(s from (length(s)+1-n))`, and a negative start counts from the end.
- **Test:** `test_client_finds.py -k CB22`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB23: Python does not pass over a proxy whose error is JSON

- **Kind:** other promise.
- **Promise:** D38.
- **How it shows:** One of two URLs answers 502 with `{"message": ..}`. The query raises `KeyError('error')`, and no other coordinator is tried.
- **Trigger left out:** With an HTML error: answered.
- **Cause:** python/ballpark/_connection.py `request` catches only JSON that cannot be parsed.
- **Test:** `test_client_finds.py -k CB23`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB24: Flight SQL ignores surplus parameters

- **Kind:** lost data.
- **Promise:** D34, D105.
- **How it shows:** `execute("DELETE FROM kept WHERE id NOT IN ($1)", [1, 2, 3])` succeeds, and deletes 2 and 3 too.
- **Trigger left out:** Over HTTP: refused.
- **Cause:** server/src/flight.rs:72 does not compare the count of values with that of parameters.
- **Test:** `test_client_finds.py -k CB24`. It failed in 3 runs of 3. It has not been seen to pass with a fix.

## CB25: An embedded file's copy is kept under a condition on `now()`

- **Kind:** wrong answer.
- **Promise:** B14, B24, D39.
- **How it shows:** `read_csv('offers.csv', "where" = 'ends > epoch(now())')` gives the rows of its first asking, as exact, until the file changes.
- **Trigger left out:** In the query's own WHERE: right.
- **Cause:** ballpark/src/client/files.rs:272 names the copy by the flags' text, and `--where` allows `now()`.
- **Test:** `test_client_finds.py -k CB25`. It failed in 3 runs of 3. It has not been seen to pass with a fix.
