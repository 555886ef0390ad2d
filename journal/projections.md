# Projections

## The problem

At `8cd8b4f` a query was cheap only if both big tables had been loaded with the join key as their shard key. With 400 million events sharded by
`event_id`, the headline took 32 core-s to be usable and 143 to be exact, where DuckDB's exact answer takes 23. And even by the join key, the lanes ranked
21 to 500 were at ±400% when it was usable, since the unit of the sample was a quote with all its events.

## What a projection holds

| Option | | |
|---|---|---|
| Copies of both tables, sharded by the join key | Not built, since it is the layout "by join key", which was measured: 13x less CPU than DuckDB where 60x is wanted, and ±405% for the middling lanes. It also serves one join of a table. | |
| The same, clustered by lane on both sides | Not built. [Clustering one side](focus.md) gained a tenth. The unit stays a quote. | |
| **Each row with its partners' columns, dealt at random** | The join is made once. The unit is a row, and its size is known from its own columns, so no partner has to be classed. One copy serves every chain of many-to-one joins from a table. | `497ed94` |

It holds a row for each row of its table, so it is no stored sample and no stored total. Joins that are many to many cannot be made beforehand. Those get the first option, if their keys are short.

At 100 million events by own key, on a busy host, in core-s to usable and to exact: the headline went from 0.54 and 6.34 to 0.41 and 2.17, and the mix from 0.31 and 3.65 to 0.27 and 1.34.
The middling lanes were at ±20%, and at 400 million at ±11.7%. The build took 73 to 116 core-s, where loading took 75 to 89.

**A wrong guess.** I expected the scan of a projection to cost what any scan does. It cost 40 ns a row, since 1% of events have no quote, which put a NULL in every page of the partners' columns.
Rows without a partner now lie in segments of their own (`cc42d02`), which an inner join rules out by their statistics.

**Disk.** The projection takes 15 to 16 bytes an event. The events take 21 by own key, and 13 by join key, where a quote's values are stored once for its run. So by join key not every query fits the budget.

## Staying current

| Option | |
|---|---|
| A query reads the projection, and joins the newer segments itself | Not built. New *partners* are the difficulty: old rows may gain them, so every query would do the work of a refresh. And it needs two plans with two designs, merged in every round. |
| A load is acknowledged, but becomes visible later | It breaks a promise. |
| Queries read the tables until a refresh has landed | With a load every 10 s, a refresh of a second would send a tenth of the queries there, and they set the p99. |
| **A small load brings its refresh along, in one entry of the log** | The projection is never behind. The load waits for it. |

That left a cliff, which the first run on 40 machines fell over. A paused worker made one load miss its 4 s. The queries went to the tables, at a hundred times the cost, and the overload made every later load miss too.
Three things now stand before it. A load into a large table waits longer. A query waits for a projection that is nearly current. And one that has shown nothing turns to the projection when it has caught up.

I first had such a query move to the *later snapshot*, which is simpler, and still has every acknowledged load. The referee refused it at once: a stream names one snapshot. So it keeps its snapshot, and
borrows the projection from a later one whose tables have the same rows. For that moment to come, further loads wait too.

## Corrections

At first any correction emptied the projection. But a retention deletes rows every day, and 40 billion rows would have been joined again for it. A DELETE whose condition the projection can
evaluate is now made of both, in one entry. An UPDATE, and any change to a partner, still rebuild: mapping those needs the table's key in every row, which for these events would be perhaps a third more disk.

## The scan

Once the join was gone, a third of the time was in adding to 128-bit sums, and half of a query whose design was not remembered was in seeking each outlier's key in every segment, though a key was one row.
At 200 million events on a busy host, alternately, in core-s:

| | Headline, usable | Exact | Shares by region, usable |
|---|---|---|---|
| Before | 0.71, 0.78 | 2.6, 3.0 | 0.31, 0.33 |
| `23dc15f`: narrow sums, lookups in two passes, no seeking | 0.47, 0.52 | 1.8, 2.3 | 0.18, 0.20 |

I guessed that frames of 16,000 rows were pushing the groups out of the cache. Frames of 8,000 and 4,000 cost the same, and those of 2,000 more.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### What a copy holds

| | |
|---|---|
| Columns of the table | Only those that its queries read. |
| Columns of its *partners* | A partner is the one row, if there is any, that a row joins in another table. That join is made once, by the build. Chains of such joins are followed. The cluster's own projections leave out the joins that are read as columns anyway. |
| A shard key, or none | With none, rows are dealt at random, so a slice is a simple random sample. Two large tables that join many to many are both sharded by the key, if its values have few rows. |
| Or all the columns of a large partner | Sharded by the key that it is joined on, this is the index by which it gets [side files](../docs/layouts.md#side-files). |
| A column to cluster by | Its segments are cut by ranges of that column, so a filter on it rules most of them out. The cluster makes a copy for that alone only if the filters keep at most a quarter of the column's range. |

A query may use any of the joins that a projection has made, as inner or left joins, and go on to join other tables in the usual [ways](../docs/layouts.md).
The planner plans the query with and without each projection that fits, and takes the cheapest. To have one query read the tables themselves, put `"without": ["projections"]` in [its HTTP request](../docs/http.md). That changes its time and its estimates, but not its exact answer, and drops no projection.

### Steering it

| | |
|---|---|
| `--layout auto` | The default. With `fixed`, the cluster makes none by itself. Also `BALLPARK_LAYOUT`. |
| `--projection-budget 100` | The disk that they may take together, in percent of what the tables do. Those whose queries cost most come first. One whose queries are being asked gives way only to one that is worth twice as much. One that keeps outgrowing the budget waits before it is made again, from 5 minutes to 4 hours. |
| `--replicated-rows 64000000` | A larger partner is not kept on every worker, but in [side files](../docs/layouts.md#side-files). They count toward the budget, and SHOW PROJECTIONS lists them. |
| `--unused-seconds 604800` | One that the cluster made is dropped once no query has read it for so long. |

An admin can make one, which the cluster then never drops:

```sql
CREATE PROJECTION priced WITH (cluster_by = at) AS     -- or shard_key, or both
SELECT e.at, e.lane_id, e.revenue, q.cost FROM events e LEFT JOIN quotes q ON q.id = e.quote_id;

DROP PROJECTION priced;
```

It lists stored columns, has no WHERE, and left-joins on equal columns that are unique in the joined table.

A build is quickest where each joined table is sharded by a key of its join: rows then [look their partners up](joining-a-projection-by-lookups.md). Otherwise both sides are shuffled.

### How a copy stays right

The catalog knows which segments of its sources a projection has yet to take in. While there is any, no query reads it. So a load is in
every query from its acknowledgment, and a projection that is behind costs only time.

| When | Then |
|---|---|
| A small load comes | It brings the projection's new rows along, in the same entry of the catalog. It waits for them a second for each 25 million rows of the projection, from 4 s to a minute. Once one has waited in vain, or while a first build runs, loads leave the work to the background. If they come so fast that it still does not catch up, they wait again: for up to a minute, then four, and so on up to about an hour, and from then on for twice as long as the last refresh took. |
| A large load comes, or one from an object store | Queries read the tables until the projection has taken it in. None waits. |
| A partner comes after its rows | Rows that lack a partner lie in segments of their own, with their keys. Those that gain one are joined again. |
| A partner's key turns out to repeat | The projection is emptied and marked unusable. The cluster makes another without that join. |
| Rows of its table are deleted, by a condition on columns that it has | They are deleted from it in the same step. That covers a retention, and replacing a range of time. |
| A source is corrected otherwise, or altered | It is built again from nothing. If the cluster made it, and it is emptied three times before any query has read it, it is dropped. It is tried again at once, and then after 5 minutes to 4 hours. |
| A node fails during a build | A build goes in steps, each committed like a load. It loses one step. |
| Every copy of a segment is lost | It is built again. A query that was reading it begins again on the tables. |
