# Rights, unmeant changes, the embedded cluster and the console, at a6742535

By a model tester. The finds are PC01 to PC11. In test_rights_finds.py 15 cases fail and 9 controls pass. Both cases of
test_rights_console_finds.py, which goes in tests/clients, fail. Worst are PC01, PC02 and PC03, which open closed rows, and PC07.
PC04, PC05 and PC11 (a) are regressions.

## The changed tests

No test, limit or scenario is dropped. Two things are a little less strict. I read the Rust tests and the fault scenarios, and did not run them.

| Change | Verdict |
|---|---|
| Makefile, pytest's filters | Whole: 70 wide, 224 apart and 1,346 others are the 1,640 collected. |
| Makefile, cargo's filters | Whole: what long and short skip is just what serial runs. A failed stage still fails `make test`. |
| `PROPTEST_RNG_SEED=1` | **Narrower**: CI sees the same cases for ever. It is documented, and `make fuzz` reaches every property test. |
| storm.py | Stricter, in that an outage meets an interval. But **the slow query can set `is_due` before any other shape has had a round**, if it passes 40% first. Before, one of those had passed `seq` 4. It can also fail by chance: a new 30 s limit waits for the first interval of a shuffle in steps of 1%, which the README calls twenty times slower. |
| loading.rs | As strict. `pause` does not wait for the stop, so a far smaller race is left. |
| rounds.rs | As strict. A race is left only if a query leaves the registry before `Run::drop` counts it, which I did not establish. |
| K01, harness.rs, conftest.py, the `apart` marks | As strict. |
| test_console.py | As strict. |
| The double click on a saved query | As strict: it fails when the page's guard against a second click is taken out. |

b1e7aec2 also changes the product: etcd gets half the heartbeats and one thread. Its journal has the longest wait in an election
rise from 1.37 to 1.55 s, which leaves the fault tests less margin. The stages are more serial (two fault scenarios at once, not
eight; one runner of the clients' tests, not three), so time a whole run against CI's 90 minutes.

## What held

- A view whose author left the group or lost the token is refused over HTTP, PostgreSQL, Flight SQL and export. A reader cannot back up.
- In both isolation levels, prepared or not, a dropped view, a replaced closed inner view and a lost group take effect at once.
- No INSERT got closed rows out: subqueries in VALUES, LATERAL, qualified and quoted names. TABLE, SELECT INTO and UPDATE's subqueries are refused.
- `/v1/me` lists no closed view. `ballpark token` refuses a group that begins with `#`.
- A loader's view of the last release still lends after an upgrade in place, and after a restore.
- The embedded cluster mends either crash or both, with two clients too. It leaves SIGTERM and `cluster down` alone, and spares a new cluster in a remade folder.
- The console: sorting of decimals, infinities and large integers; drafts; cancelling a change; a refused focus; 13 odd charts with no script error.
- The project's 63 tests of the terminal, Flight SQL, the strict provider, and the console's safety and claims pass.

## Leads

- A cursor that was declared before a view was taken back gives its rows at a first FETCH afterwards. That may count as a running query.
- SHOW VIEWS in REPEATABLE READ still names a dropped view.
- If UserInfo fails, a user signs in with no groups (oidc.rs, read only). That would lapse their views, and escape a group's `max_queries` of 0.
- A query sent just after the embedded coordinator's crash fails at once, without waiting for the restart.
- The console shows the FLOAT 0.1 as 0.1000000015, and the DOUBLE 123456789.123456 as 123,456,789.12.
- *Read on* is offered for 1.5 in an integer column and for 30 February, and fails. For `01` it says "no bounds", though group 1 has them.
- Not tried: Ctrl-C at a real prompt beyond the project's tests, sign-in in a browser, several coordinators, and load under faults with a checker.

## PC01: A restore opens a view that had stopped lending

**Promise.** Issue 51 part 1 (OA02, W31); sharing.md: "One that had stopped lending is restored closed."

**How it shows.** Lou, in hr, makes a view of the closed payroll, and then leaves hr or loses the token. Readers are refused. Back up, and restore into a new cluster where Lou has no token: every reader gets the pay. After a REVOKE from hr instead, it is restored closed.

**Cause.** `unsound_views` (cluster/src/upkeep/backup.rs) asks `lends` of a snapshot with no viewer, so `still_reaches_author` never sees the tokens file. In the copy, `unwrap_or(.. || is_restored())` then lends.

**Last release.** There the view never stopped lending. The fix is incomplete.

**Test.** `test_PC01_*` in test_rights_finds.py.

## PC02: Revoking an author's token opens their view again

**Promise.** Issue 51 part 1 (W31); sharing.md: "somebody with no token has none".

**How it shows.** Lou has a token without hr, so the view is closed. Delete that line, as when Lou leaves the company: every reader gets the pay. (a) For a restored view. sharing.md admits this, but it lasts for ever. (b) For a view that the last release stored, after an upgrade in place, if the cluster has --oidc-issuer. Without a provider it stays closed.

**Cause.** (a) catalog/src/view.rs: `is_restored` is never cleared once the author is known here. (b) access/directory.rs: with no recorded issuer, `may_be_the_providers` takes anybody who has no token for a user of the provider.

**Last release.** There the view never stopped lending. The fix is incomplete. Case (b) needs BALLPARK_LAST_RELEASE to name the old binary.

**Test.** `test_PC02_*` in test_rights_finds.py.

## PC03: A transaction reads closed rows after the view that filters them is narrowed or dropped

**Promise.** Issue 51 part 1 (CA03): each statement is authorised by the present views.

**How it shows.** `shared` is `payroll WHERE id IN (SELECT id FROM allowed)`, and `allowed` is an open view. A reader begins REPEATABLE READ with `SELECT 1`. An admin narrows or drops `allowed`. New queries get no rows, but the transaction still gets the pay. Dropping `shared` itself, or replacing a closed inner view, is refused rightly.

**Cause.** sql/src/views.rs `expand` returns before `require_unchanged_view` for a view that lends nothing itself, though it lies under one that lends. A resume takes the same path (not tried).

**Last release.** Has it too.

**Test.** `test_PC03_*` in test_rights_finds.py.

## PC04: INSERT .. SELECT is refused though it gives nobody a closed row

**Promise.** B30; sharing.md, which refuses only for a reader who is not granted what the query names.

**How it shows.** (a) `INSERT INTO filled WITH payroll AS (SELECT 5 AS pay) SELECT pay FROM payroll` is forbidden if a closed table is called payroll, though it is not read. (b) It is forbidden from a table granted to `hr` into one granted to `"group:hr"`. It is also refused into one granted by name to members of hr, which may be meant.

**Cause.** (a) `grants_needed` counts WITH tables; `reads_a_table` tells them apart. (b) `has_other_readers` compares spellings.

**Last release.** Both work there. A REGRESSION.

**Test.** `test_PC04_*` in test_rights_finds.py.

## PC05: The new refusals have no upgrade step

**Promise.** B30.

**How it shows.** The last release documented that "`INSERT` leaves a table's grants as they are". A job such as `INSERT INTO totals SELECT SUM(pay) FROM payroll`, or one from query_history, is now forbidden, even to an admin. The refusal is meant, but CHANGELOG.md has no step for it. Nor has it one for views that stop lending once their author has no token, for surplus Flight SQL parameters, or for the containers that Python now refuses.

**Cause.** No commit of the range touches CHANGELOG.md.

**Last release.** The INSERT works there. A REGRESSION until the step is written.

**Test.** `test_PC05_*` in test_rights_finds.py.

## PC06: An export gives a file's group what its access list denied

**Promise.** Issue 51 part 6 (FA39).

**How it shows.** A file has mode 600 and an ACL that lets one other user read it. After an export over it, it has mode 640 and no ACL: its whole group can read it, and that user cannot. Also, a link to a file that is yet to be made in a private folder is replaced by a 644 file (no test).

**Cause.** client/export.rs `replace` copies the mode, whose group bits are the mask of the ACL, and not `system.posix_acl_access`.

**Last release.** Has it too.

**Test.** `test_PC06_*` in test_rights_finds.py.

## PC07: Ctrl-C that meets a commit is swallowed in a shell script

**Promise.** Issue 48 part 4 (CA12); B20, D104.

**How it shows.** `bash -e` runs `ballpark query "CREATE VIEW .."` and then `ballpark query "DROP TABLE precious"`. Ctrl-C reaches both bash and the first command during its commit. That exits 0, the DROP runs, and the script exits 0.

**Cause.** `query::show` returns Ok after a press that came too late, and with SQL as an argument nothing looks at the count again. A shell without -e stops only if its child dies of SIGINT, so the client should print its notice and raise the signal again.

**Last release.** Has it too.

**Test.** `test_PC07_*` in test_rights_finds.py.

## PC08: The embedded cluster stays down for two minutes after two crashes

**Promise.** The new one of f5c8fa3a: the nodes run for as long as there is a client, and no longer.

**How it shows.** The worker is killed. The coordinator is killed while the new worker starts. It is not started again in 20 s, with two plain kills or with a pause to hold the timing. After the client had closed, the holder and the worker were still running at 109 s. Either crash alone, or both at once, is mended within three seconds.

**Cause.** local/embedded.rs waits in `start()` for UP_WITHIN, 120 s, for a worker that cannot join. Meanwhile it holds the turn, and looks at neither the other node nor its client.

**Last release.** Started nothing again (by its code). The stuck holder is new.

**Test.** `test_PC08_*` in test_rights_finds.py.

## PC09: Python pairs values of different labels, and binds a time as an integer

**Promise.** Issue 48 part 4; D1, D105.

**How it shows.** (a) A dict of two Series labelled x,y,z and y,z,w is loaded by position, so the `a` of y gets the `b` of z. With y,z,x it is refused. (b) A `datetime64[ps]` parameter, or one of the year 12000, is bound as a BIGINT. (c) A NumPy text with a NUL inside is cut there (no test). (d) `dict.keys()` and `dict.items()` pass as parameters (no test).

**Cause.** (a) `_require_one_order` looks only at equal sets of labels. (b) `_parameter` converts only `[ns]`, and `tolist()` gives an integer. (c) Arrow.

**Last release.** Has them too, by its code; its package was not run.

**Test.** `test_PC09_*` in test_rights_finds.py.

## PC10: executemany of an empty iterator still runs its change

**Promise.** Issue 48 part 4. CA33 names "an empty Arrow table or iterator".

**How it shows.** Over Flight SQL, `executemany("DELETE FROM t WHERE id = 1", iter([]))` deletes the row. `pa.Table.from_pylist([])` runs a change once too, and so does `[(), (), ()]`, in place of three times. An empty list runs nothing.

**Cause.** server/src/flight.rs `parameters` runs any upload with no columns once. I did not check whether the driver sends anything that tells this from no parameters. If not, this half of CA33 must be listed as open.

**Last release.** Has it too.

**Test.** `test_PC10_*` in test_rights_finds.py.

## PC11: A chart joins the rows of different lanes in one line

**Promise.** KA01, KA17.

**How it shows.** (a) The exact rows (Jan, a, 10), (Feb, b, 500), (Mar, a, 11) of month, lane and total are charted as "total by month", one line with no word of the lanes. (b) A missing GROUP BY still prints "While expanding wildcard" and `sum(summand(..))`, and the journal does not list that as open. (c) `day, total, lane` with a numeric lane is charted as "lane by day, total" (no test).

**Cause.** (a) web/chart.js `keysAmong` takes the fewest columns that tell rows apart, and so drops a text key when no two rows share a date. (c) The last number is taken for the measure.

**Last release.** (a) names the lanes there. A REGRESSION. (b) Has it too.

**Test.** `test_PC11_*` in test_rights_console_finds.py.
