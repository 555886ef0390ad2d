# Sound copies and parameters that failed

Found by model testers of the clients, and of other engines' failures.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| JP17 | ADBC's ingest failed on a batch of over 2 MiB. | A message of COPY's data was held to the limit on SQL. | A longer one is passed on as it arrives. |
| JC14 | `COPY` ignored `statement_timeout`. | Only queries and changes had the clock. | It fails if its rows have not all come by then. |
| JC15 | asyncpg could not copy the time `08:30:00`. | That text has the eight bytes of a binary time. | A binary time begins with a zero byte, and no text does. |
| JC19 | Parameters of `MERGE`, `DO UPDATE` and `UPDATE .. FROM` had no type. | The query that infers types lacked those forms, or named a column that both tables have. | It has them, and names each column with its table. |

**Tests.** Those ids, in `tests/defects/test_clients_and_rights.py` and `test_stores_and_versions.py`.

**Cost.** None.
