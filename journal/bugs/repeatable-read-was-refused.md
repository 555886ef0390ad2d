# A transaction that only read was refused for its isolation level

**Problem.** The [first fix for ignored settings](settings-that-were-ignored.md) refused `REPEATABLE READ` and `SERIALIZABLE`. Read-only
transactions of JDBC, psycopg2 and Knex that ran at `c173364` then failed. A report asks for those levels so that its queries agree.

| Option | Outcome |
|---|---|
| Accept the level and ignore it, as `c173364` did | Two queries of one report can disagree. |
| Refuse it | It breaks programs that only read. |
| Keep the snapshot's files while the transaction lasts | An idle client would hold up every sweep. Not built. |
| Remember only the snapshot's number, as a resume token does | Chosen. Once history has dropped it, a query gets `40001`, on which programs run a transaction again. |

A change would be missing from its own transaction's snapshot, so it is refused. A statement by itself has repeatable reads anyway, and may run.
It is not serializable: two `INSERT .. WHERE NOT EXISTS` can both insert.

A resumed query reads its old snapshot under the newest grants. A transaction cannot, since it may send new SQL: it would read the rows that
an admin had deleted before a `GRANT`. So any change of grants fails the next query of a transaction that is not an admin's.

The same trial found that a dozen settings which change nothing here were refused, such as `enable_seqscan` and `TIME ZONE 'GMT+00:00'`. They are accepted.

**Instants in JDBC.** `getTimestamp` read `now()` in the JVM's zone, nine hours off in Tokyo, because every timestamp was sent without a zone.
Plans and stored columns have no `timestamptz`, so the instants are found in the text of the outermost select list, and sent with `+00:00`.
That is done only for JDBC outside UTC: other clients read them rightly, and Python programs would break on comparing aware with naive times.
An instant from a table or a subquery still needs a cast, until plans have the type.
