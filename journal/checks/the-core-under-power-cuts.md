# The core under power cuts

A model tester tried queries, estimates, loads and corrections for about 45 minutes, on three shared cores.
It found 13 bugs. None needs a fault, and the faults showed no new one.

## Finds

| | Kind | What happens |
|---|---|---|
| KA01 | Loss | [Concurrent upserts that select from their own table lose updates](../bugs/an-upsert-lost-updates-of-its-own-table.md). |
| KA02 | Loss | [A retention of 47 hours deletes rows of 25 hours](../bugs/a-retention-dropped-its-hours.md). |
| KA03 | Wrong answer | [A restore across a replacement forgets load ids](../bugs/ids-and-restores.md). |
| KA04 | Loss | [`DROP TABLE` ignores its id](../bugs/a-statement-ignored-its-id.md). The manual promises ids only for a change of rows. |
| KA05 | Other | [A repeat fails though the statement took effect](../bugs/a-statement-ignored-its-id.md). |
| KA06 | Wrong answer | [Upserted files count in the order given](../bugs/loads-that-erased-unasked.md), not in that of their names. |
| KA07 | Wrong answer | [An `ASOF JOIN` with ties has other rows at each reading](../bugs/an-asof-join-had-other-rows-at-each-reading.md). |
| KA08 | Wrong answer | [Its estimates miss its exact answer](../bugs/an-asof-joins-estimates-missed-its-second-pass.md). |
| KA09 | Wrong answer | [A total of floats differs between its uses](../bugs/a-total-of-floats-differed-between-uses.md). |
| KA10 | Wrong answer | [`ANY_VALUE` is the least value in estimates only](../bugs/any-value-was-the-least-in-estimates.md). |
| KA11 | Wrong answer | [Tied first rows differ in the second pass](../bugs/tied-first-rows-differed-in-the-second-pass.md). |
| KA12 | Loss | [A `MERGE` that reads a random view in a `WHEN` stores NULLs](../bugs/a-random-value-was-copied.md). |
| KA13 | Wrong answer | [Some expressions draw `random()` twice](../bugs/a-random-value-was-copied.md). |

KA03 to KA06 were earlier testers' leads. KA08, KA10 and KA11 share a cause.

## What held

| What | What was tried |
|---|---|
| Power cuts, cut networks and a slow leader | Four recorded storms of 150 to 200 s, with 4 to 36 workers and both catalogs. In three, each node had its own ext4 image, which was shut down without a flush, singly and all at once. There were also kills, pauses, cuts both ways and one way, and a leader of etcd that stuttered. About 3,100 acknowledged writes each counted once. All 738 exact reads, their later readings by version, and 431 exact ends of estimates were right. No fraction fell. |
| Coverage in those storms | 95% to 97% at stops, and the same under cuts. Single queries, whose cells are correlated, had as little as 92%, and one small count under power cuts was 23 of 26. |
| Every kind of request at once | An earlier tester's recording checker, with new seeds: keys, a fault each second, zones and cancels. It had 107 faults, 2,171 queries and 587 changes. Its 32 violations broke only the four rules that JK01 to JK08 are known to break. Two undos were traced to JK01. The others were matched by their rule and the examples printed. |
| Cancels | 15 cancels of shuffles, exact queries and upserts, across five kinds of cut and pause, each stopped the work within 2 s. |
| Queries against DuckDB | About 2,600 over extreme values beside changes, and 2,260 nested ones. The columns of the first runs were correlated by mistake. |
| Corrections against DuckDB | 1,456 random `UPDATE`, `DELETE` and `MERGE` statements, with subqueries, NULLs and repeated rows. Eight ways to store each of 48 values converted or refused it alike. |
| Thinning beside deleted keys | One run of 76 versions, with renames, an undrop and a restore. The 19 that were kept were right, with their deleted keys. |
| Ids | A statement that changed nothing still counts once. A load id that equals a statement's is refused. |

## Leads, and what was not tried

- Writers that read each other's rows but change different ones are not serialized. Twenty concurrent `SET n = (SELECT MAX(n) + 1 ..)` on four rows ended at 5. The manual promises only that no update of a row is lost.
- Another `INSERT` of the same rows was once acknowledged under a used id.
- `LAG(v, column)` fails with a library's own words. Two `arg_max` of one tied order can come from different rows.
- Not tried: a random model of retention with undos, a batch of `INSERT`, `DROP` and `UNDROP`, and thinning after a truncated table is renamed. Power cuts were not tried with zones or the merge tree.
- Cancels of `UPDATE` and of partitioned lookups across cuts prove nothing, since the work ended first.
