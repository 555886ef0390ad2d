# ASOF JOIN, provisional columns and calendars, tried by another hand

Generated and hand-written queries were compared with DuckDB, with and without estimates, on tables of up to 3 million rows:
beside other joins, through views, with projections, after UPDATE and DELETE, and under 11 kills and pauses of workers. No answer was wrong.

| Found | Cause | Mended by |
|---|---|---|
| `a ASOF JOIN b .. JOIN c ON c.k = b.k` had not ended after 80 s, where c was the largest, at 300,000 rows | A left join is made inner there, so that c reaches a through b. An ASOF JOIN cannot be, so c met every row of a. | a and b come as one right side. The first mending did so only where c had no key to a, and a key of two values was as slow. |
| `COALESCE($1, e.day) >= r.day` failed with an error of protobuf | The left operand folded to a constant, and the inequality was pushed down as a filter. | It stays in its join. |
| A column of an ASOF JOIN's `USING` was "ambiguous" in `ORDER BY`, a named window, or a later `USING` | The join got its `ON` before other joins' columns are merged. | It gets it afterwards. |
| A column named `asof` could not stand before `JOIN` | The word was always taken for the keyword. | The token before it decides. |
| The tests of upkeep, rollback, power loss, full disks, loading and corrections had left the exact-only path unnoticed | Their totals have a `MAX` of a text or a date. | They check both paths. So does a test of a distinct count's memory, and the composed queries' totals are exact-only again. |

First intervals at 95% held the truth in 77 to 80 of 80 runs, for each of 13 columns over ASOF JOINs, some with rare outliers on the right.
One count over a calendar held it in only 72 of 80, and then in 579 of 600 further seeds.

Four exact-only ASOF JOINs with about 300,000 keys failed with `out_of_memory` while the machine was short of it. Two were asked again and ended, one with no node above 400 MB.
The machine is the likely cause, which was not proved.

Left as they are: a subquery cannot name a merged column of the ASOF JOIN around it without its table. `SHOW VIEWS` prints the join as `MATCH_CONDITION ('LEFT')`.
A calendar has no estimates if the large table is filtered in the `ON` or the `WHERE`, and not in a subquery.
