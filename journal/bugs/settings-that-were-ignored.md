# Settings that were accepted and ignored

**Problem (N03).** Any `SET` that Ballpark did not know succeeded with a notice, and startup options were dropped without one.
Drivers do not show notices. So a read-only connection deleted rows, `SET search_path = staging` let a `DELETE` reach the real
table, and `SET ROLE reader` left an admin.

**Fix.** `SET`, `SET LOCAL`, `set_config`, a transaction's modes and the startup message all become the same assignment, which
one table of rules judges (`server/postgres/settings.rs`). A setting is honoured, accepted only at the value that is true anyway,
ignored as one of a list of harmless ones, or refused. Refusing a list of dangerous ones would have missed the next one.

| Setting | Options | Choice |
|---|---|---|
| Time zone | Honour it, or refuse it | Refuse. A column does not record whether it was a `TIMESTAMPTZ`, and only those may move with the zone. Moving only `now()` would put it hours away from columns that hold UTC. |
| JDBC's time zone | Refuse it, which locks out every JVM outside UTC; let in any startup zone, which ignores `PGTZ`; or let in only JDBC's | The last. JDBC's comes as `TimeZone` beside `DateStyle=ISO`, and the reply says UTC. Another driver that sends that very pair is let in too. |
| `REPEATABLE READ` | Pin a snapshot, or refuse it | At first, refuse, which was [a mistake](repeatable-read-was-refused.md). It seemed that a pinned snapshot would have to show the transaction's own new tables, and keep its files for as long as a client idles. |
| `statement_timeout` | Drop the statement on a timer, or use the limit that an admin can set | The second. That one does not interrupt a change that has begun to commit, so a timeout means that nothing changed. |
| A `BEGIN` with a refused mode | Stay outside a transaction, or begin one that has failed | The second. psql goes on after an error, and would run the script's `DELETE` in autocommit. |

The options that lost were reasoned through, and not built.
