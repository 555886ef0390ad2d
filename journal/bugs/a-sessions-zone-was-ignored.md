# A session's time zone was ignored

W12, W69, CA19, and a part of W20. Found by model testers of the clients.

**How it showed.** JDBC in Tokyo got UTC's `current_date`, and UTC's day of every instant. Its `setTimestamp` was refused beside a plain `TIMESTAMP`. An instant as text lacked its offset. `now()` moved within a `READ COMMITTED` transaction.

**Cause.** Every session was in UTC. And a plain column could not be told from an earlier release's `TIMESTAMPTZ`.

**Options.**

| | Outcome |
|---|---|
| Arrow's timestamps with a zone, and DataFusion's own setting | Not built. Their rules for zones are stale, and every kernel and statistic would need a second type. |
| Refuse a zone other than UTC | JDBC sends its machine's unasked, so nobody outside UTC could connect. |
| **Write the zone into the plan** | Chosen. The planner already follows instants. `dialect/session_zone.rs` puts a call that names the zone wherever the zone counts, so no worker knows of sessions. |

A new plain column is marked as a local time. One with neither mark is never converted, so its queries keep their meaning beside an instant, and an offset beside it is still refused.
A restore is a load, so at first it marked such columns too. It now keeps the marks that the backup has.
A view that hides rows is computed in UTC. A reader could otherwise move a bound such as `t < '2026-03-08'` by half a day.
A transaction's time travels with the zone, so changes have it too.

Some 70 forms were held against DuckDB in four zones, around both changes of New York's clocks. PostgreSQL's value is kept in three places. DuckDB's `date_trunc('hour', ..)` of the first 01:30 lies after it.
Its difference of instants counts a day of 25 hours as 24. And its `t IN (SELECT wall ..)` takes `wall` for UTC, unlike its own `=`.

A second model tester compared it with PostgreSQL. A union, a `CASE` or `VALUES` that began with a date, a text or NULL had that type until it was coerced, and so was not followed as an instant (FE01, FE02).
The pass now gives them their type. A unit of `date_trunc` that was computed from constants was not read (FE03).

A `RANGE` of days (FE04) has [a file of its own](a-frame-was-sorted-by-local-time.md).

**What is left.** W11 has no fix. An earlier release stored `TIMESTAMPTZ '12:00+00'` and `TIMESTAMP '12:00'` as the same bytes under the same schema, and JDBC in Tokyo must show 21:00 for one and 12:00 for the other.
Only the table's owner knows which it was. The same holds for W18: a `TIME` and a `VARCHAR` of `12:30:00` were stored alike, and `<= '12:30'` must be true of one and false of the other.

**Tests.** `tests/defects/test_session_zone.py` and `test_instants.py`.

**Cost.** One walk of the plan looks for instants, and another rewrites it if there are some, or the zone is not UTC. Outside UTC, the day of an instant costs a look-up for each row, and a filter on it rules out no segments. A filter on the instant itself does.
