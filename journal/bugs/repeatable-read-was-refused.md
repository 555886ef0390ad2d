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

**Not fixed.** JDBC's `getTimestamp` reads `now()` in the JVM's zone, nine hours off in Tokyo, because every timestamp is sent as one without a zone.
Sending instants as `timestamptz` needs a type that plans and stored columns do not have. `getObject` with `OffsetDateTime` is right.
