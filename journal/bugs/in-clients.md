# Bugs in the ways in

| Found by | What was wrong | Now |
|---|---|---|
| The browser test | Escape cancelled nothing while the editor had the focus: CodeMirror marks that key as handled even when it does nothing with it. | The page takes the key first. |
| The metrics test | The query metrics lacked the `ballpark_` prefix that the others had. | The registry has the prefix. |
| A screenshot | Estimates list the largest groups first, but the exact answer came in hash order, so the table being watched was shuffled at the last moment. | Without ORDER BY, both are largest first. |
| Reading the retry loop | CREATE and DROP are never sent twice, so with one coordinator of several down they failed whenever the client happened to pick it. | The client first finds one that answers. |
| Running CREATE TABLE by hand | It returns a row that says what it did, but PostgreSQL drivers had been told to expect none. | Those protocols send only its tag. |

## Found by using it as an analyst would

- **A backup could destroy itself.** It forgets what the cluster no longer has. Pointed at a cluster that had been
  lost and started afresh, as a nightly job would be, it would have removed everything. It now names its cluster.
- **The runbook's upgrade could not work.** A backup is in the old format, so the new release cannot read it. The old
  release restores it instead; that was run from segment format 2 to 3.
- **`pg_catalog` queries skipped the planner's limits.** They were parsed unguarded, on a thread that serves clients,
  and could cross a long literal with a million rows. Found by reading.
- **`until(0.01).to_pandas()` had `_low` and `_high` columns or not**, by whether the query happened to reach exact.
  Updates now say which columns are estimated. Integers with a NULL among them also became floats.
- **pandas' `read_sql` could not connect**: SQLAlchemy opens with a SAVEPOINT.
- **`make demo` into a log** printed 19,920 exact rows and nothing converging.
- **The console** cut a string at its first newline, let one reverse its cell, called a query without estimates "not
  enough data yet", went on saying "estimating" while its coordinator was gone, and had no way to find one of 20,000
  groups: the browser's own search sees only the rows in view. All clients blanked their table when a resumed query
  had to wait.

## Found by reading every file

| What was wrong | Now |
|---|---|
| A stopping coordinator sent a PostgreSQL client its rows and closed at once. Drivers open a transaction unasked, so their COMMIT then raised an error. The test had used autocommit. | A connection in a transaction has a second to end it. |
| `ballpark token` appended to a last line that an editor had left open. The file was then unreadable, which locks everybody out. | It ends the line first. |
| Under TLS, Python gave a load up after 30 s even while its coordinator was alive. It waited for the socket to become readable, which session tickets do at once. | A thread reads the reply while the coordinator is watched. |
| `ROW_NUMBER()` reached Python as text: the server called its type `UINT64`, and Python knew it as `UBIGINT`. | The server says `UBIGINT`. |
| Python's test for CREATE and DROP took twice as long with each leading `/* comment */`. | A comment ends at its first `*/`. |
| No test ran `ballpark analysts`. | It must pass on the right data, and fail on another seed's. |

Two things stay as they are. A pooled connection that a restart has closed fails its next query unless the pool checks it
first, as with PostgreSQL itself; a test now shows a pool that checks moving to another coordinator. And a PostgreSQL or
Flight query dies with its coordinator, since those clients know nothing of resume tokens.

**A client stayed with a coordinator that was cut off.** It heard `waiting` every second, so it had no reason to leave, and three analysts waited out a 15 s cut.
The coordinator cannot tell its own isolation from an outage. So after 1.5 s of `waiting`, the command line and the Python client try another, once for each query.
In a true outage that costs one replay. The console has only one coordinator to ask.
