# The fixes of statement ids, zones and answers

A model tester tried them on real processes, on three builds, beside the last release. The first lacked the changes to answers, and only the third had the fix for `public.t.x`.

## Finds

| Id | What | In the last release |
|---|---|---|
| [KF01](../bugs/a-statement-ignored-its-id.md) | After a restore from a backup, a `DROP` or a replacement runs again under its id. | Yes |
| [KF02](../bugs/a-statement-ignored-its-id.md) | The query history stops while the other zone's disks are read-only. | No |
| [KF03](../bugs/a-statement-ignored-its-id.md) | A reader's statement ids fill the catalog. | No |
| [KF04](../bugs/kf04-a-query-was-taken-for-a-change.md) | Python keeps the answer of a query behind a nested comment. | No |
| [KF05](../bugs/kf05-a-change-that-reached-nobody.md) | Python counts a refused connection as a change that was sent. | No |
| [KF06](../bugs/kf06-flight-announced-no-zone.md) | ADBC cannot select an instant over Flight SQL. | No |
| [KF07](../bugs/kf07-an-old-view-was-not-restored.md) | An old view with a hint is not restored. | No |
| [KF08](../bugs/kf08-a-namesake-of-an-earlier-version.md) | `public.t.x` goes to an inner alias if `t` is an earlier version, or is aliased `t`. | Yes |

## What held

- About 60 statements left the same tables and grants with ids as without, and a prompt repeat at another coordinator got the same reply.
- Seven kinds of change counted once under their ids while nodes were killed and paused, with either catalog.
- While the catalog or the workers were paused, only `outcome_unknown` ever came with a change that took effect, over HTTP and PostgreSQL.
- The catalog was deleted five times after a feed with checkpoints and lagging mirrors. No change and no sampled id was lost.
- Changes went on beside one read-only or slow worker in a zone of two.
- Each use of an `ASOF JOIN` with ties had the same rows. `MIN` and `MAX` of NULLs after joins were DuckDB's. Stops followed the new rule.
- Instants and their parameters were right in Python, psycopg, asyncpg, ADBC for PostgreSQL, SQLAlchemy and exports.

## Costs

- A view over an `ASOF JOIN` that a query names twice has no estimates, even with no ties, and no filter reaches into it.
- With the only worker of a zone read-only, an `INSERT` is refused after 21 s. With its disk hung, after 81 s.
- `extract(epoch FROM now())` is refused for a column of integers. `EXPLAIN (ANALYZE)` is refused.

## Leads, and what was not tried

- With the other zone's disks read-only, a `DROP` or a `REVOKE` is acknowledged at once, so with mirrors in one zone.
- By the code, a repeat of `CREATE OR REPLACE` runs again once its table is renamed and its entry has left the history.
- Cuts of the network, JDBC, node-postgres, dbt and Ibis were not tried, nor the coverage of intervals at a stop.
