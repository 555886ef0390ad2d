# What drivers count on was refused, or misread

Found by model testers of the clients and of SQL. Unless another is named, the test is in `tests/defects/test_driver_idioms.py`.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| CA30, EC06 | With asyncpg, a parameter in arithmetic or in a call failed. | It took its neighbour's type or none, was described with a bare NULL, and its value then changed the column's type. | Its operator or function gives the type. A NULL of that type stands in. Numbers are sent in the type that was told, if that holds them. |
| EC06 | With asyncpg, only a list of texts could be passed. | It looks any other array's type up by a query that the catalog cannot run. | `postgres/asyncpg.rs` answers it. |
| EC05 | A list with two casts was refused. | It was bound once. | Each cast gets its own copy. |
| CA45 | `GROUP BY $1` was a place only over HTTP. | Only `ORDER BY` had been mended. | Both are. |
| CB12 | JDBC's `getSQLKeywords` and `getMaxColumnNameLength` failed. | The first has a text of over 4,096 bytes. `pg_type` lacked rows and `typlen`. | The first is answered from the parser's reserved words. |
| W59 | Superset's *Stop* failed. | `pg_backend_pid()` was 0. | See `postgres/backend.rs`. Its statements are tested, but Superset itself was not run. |
| W72 | `NULLIF` of a random `BIGINT` and a double was refused. | No type holds both. | A function compares as doubles and keeps the number. `test_remnants.py`. |
| KA17, PC11 | The message for a missing `GROUP BY` had internal names. | It was DataFusion's. | It is ours. `test_open_clients.py`. |
| FD10 | Python could not load a frame whose long texts lay together. | Batches were cut by the mean row. | One that is too large is halved. |
| | `PGInterval` read a difference of timestamps as zero. JDBC read no `TIME`, UUID, or year outside 1 to 9999. | All were texts in Arrow's spelling. | Intervals and years are PostgreSQL's. JDBC is told of times and UUIDs. Other drivers keep getting texts, as their programs expect. |
| | A view's `TIMESTAMPTZ` was listed as `timestamp`. | The catalog chose types by itself. | It lists what a query would send. |
| | `INTERVAL (TRY_CAST('3000000000' AS INT)) SECOND` was not NULL. | The cast was dropped, as a parameter's is. | A computed count multiplies one unit. |
| | Five of JDBC's `{fn ..}`, `ESCAPE $1` and `current_user` were refused. | The parser or DataFusion lacked them. | They are spelled out. |
| | A ninth nested view was accepted. | Only its text was tried. | So is a query of it. |

**No bug.** W22: a `TIME` ignores an offset in DuckDB too. A case of `test_these_have_duckdbs_answer` guards that. A scalar subquery in a `FILTER` is answered. `IN (SELECT ..)` there is a part of W73.

**No fix on the server.** W23: SQLAlchemy sends `a // b` as `a / b`, and `Float` as `FLOAT`. Ibis's backend for PostgreSQL sends `desc` with `nulls_first` as a bare `DESC`. Each text has DuckDB's meaning here when an analyst writes it,
and the same driver carries both.

That was checked with a proxy that recorded all that SQLAlchemy 2.1 sent. One connection ran `select((t.c.a // t.c.b).label("q"))`, and another of the same engine ran the text `SELECT t.a / t.b AS q FROM t`, with a line break before `FROM`.
From the startup message to the close, **their bytes were the same**. The first wants 3 of 7 and 2, and [the manual](../../docs/sql.md) promises the second 3.5. So whatever a server answers is wrong for one, and to refuse fails the second.
SQLAlchemy's first queries do not help: only an engine's first connection sends them, and that carries texts too. Ibis 12 likewise spells `desc("a", nulls_first=True)` as `ORDER BY "t0"."a" DESC`. Only a client can mend either, as `ballpark.ibis` does.

Nor for ADBC's Flight driver without `autocommit=True`. It warns that it cannot turn that off, and its `rollback()` then sends nothing. Were transactions offered, programs that never commit would lose their changes.

**Left.** asyncpg is told a column's type before it sends a value, so `SELECT n * $1` of an integer cannot hold the product with 1.5. It fails, where PostgreSQL would cut the 1.5 down.
In UTC it gets a stored instant as a naive time, and so is asked for one. Asked for a `timestamptz`, it would take that same naive time for its machine's, with no word.

**Cost.** Describing a statement with untyped parameters plans it once more, and so does `CREATE VIEW`.

**EC06, weighed again.** Both failures are loud, and a cast mends them. Each way round them gives a wrong answer with no word, or changes the columns that working programs get: naive times would become aware, or the product of two integers a decimal. So they stay.
