# Bursts: admitting what can be served, user by user

**The problem.** [Admission](admission-control.md) refused nothing until the queue had been too long for 2 s. So 2,000 queries at once were all admitted and waited 82 s at the median,
and those that came next were refused: other users' too, and writes.

| Option | |
|---|---|
| Work out the capacity from the workers' threads and each query's cost | The cost is unknown before the plan, and workers that share a machine overstate their threads. |
| Queries served over the time that the cluster was busy | A few `SELECT 1` would open the door to 2,000 dear queries. |
| **As many as were really served in the last 10 s, and at least 256** | Chosen. A cluster that carries 2,000 analysts may queue 670. A query over the limit waits a moment, in which a burst of cheap ones earns its own room. |

| Whom to refuse | |
|---|---|
| Whoever has most waiting | Once a bot has been cut back to 2 s of work, that is the analyst with a dashboard of 30. |
| Whoever is over an equal share | The same. |
| **Whoever would overfill the queue if nobody asked more than they do** | Chosen. The heaviest other user is left out, so that no one user can get another refused. |

`make bench-bursts`, on five cores of a busy host, which serve some 18 headlines a second. Seconds to usable:

| Burst | | Its own: refused, median, p99 | Another user's: refused, p99 | Writes refused |
|---|---|---|---|---|
| 500 | before | 0, 10.6, 19.7 | 51 of 94, 2.1 | 33 of 42 |
| | after | 228, 8.0, 14.4 | **0** of 48, 1.1 | **0** of 28 |
| 2,000 | before | 1,361, 15.0, 26.7 | 60 of 120, 1.7 | 47 of 55 |
| | after | 1,733, 7.7, 13.5 | **0** of 42, 1.1 | **0** of 25 |

One run each, and the new build was less optimised. The client shared those cores and took over 2 s to send 2,000, which is why the old rule refused some.

**Limits.** A user who waits for nothing else is always let in, so 2,000 *different* users who ask at once are all queued. The first 256 of a burst are served however long that takes.
A burst that is spread over three coordinators within 0.2 s can leave 256 on each. A change is known by its words, before it is planned, so `EXPLAIN ANALYZE INSERT` counts as a query.

The first version asked only the urgent backlog whether a user was waiting. Exact-only queries leave that at once, so any number of them was let in if they came one by one. The registry is asked now.

## `overload_fixed`

Every run, on seed 1 and a host whose load was 50 to 220. The new builds were at `opt-level = 1`, hence their capacity.

| | Capacity | p99 before, and after | |
|---|---|---|---|
| Before | 7.4 | 0.62, 0.70 s | passed |
| After, with a 40-worker test on the same cores | 3.4 | 2.73 s, and 48 of 61 refused | **failed**, [as slow clusters did before](the-p99-after-an-overload.md) |
| After | 4.6 | 1.26, 0.91 s | **failed**, only because the scenario offered 12.5 queries a second, just under the 90% of three times capacity that its judge asks for |

Nothing was mended for slow clusters. A queue that steps aside after some 8 s, into a backlog that refuses nobody, is still the thing to try.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Queueing and shedding

All 200 analysts may ask at the same moment. They are queued, oldest first, and none is refused, however slow the cluster is.

The queue for a usable answer may hold 256 queries, or as many as were served in the last 10 s if that is more. A query that finds its coordinator's queue
full waits for a place, 0.5 s over HTTP and 2 s otherwise, and is then refused. The same limit holds for all coordinators together, once it has been passed for 2 s.
From then on every coordinator keeps only as many of that user's queries as it has served in the last 2 s, and refuses the rest before it has spent anything on them:

```
HTTP/1.1 429 Too Many Requests
Retry-After: 1

{"error": {"code": "overloaded", "message": "the cluster has been sent more queries than it can serve, ...", "transient": true}}
```

- **A query that has begun is never shed**, and one that is resumed is always let in.
- **Each user is judged apart.** Nobody else counts against you for more queries than you have waiting yourself, and the user who has most does not count at all.
  So one user's burst gets no other's queries refused, and a user who is waiting for nothing else is always let in.
- **Changes are not shed**: loads, and statements such as `INSERT`, `UPDATE`, `CREATE` and `ALTER`.
- The workers stay busy, so answers keep coming at about the cluster's capacity.
- A coordinator goes back to queueing a user's queries once it has refused none of them for 5 s.
- Queries that run on to exact are counted apart, under the same limit. Until they reach it, an overload leaves them only their reserved share.
- Queries that wait out an outage are not counted.
- The first 256 drain like any queue. On a cluster so small that one has waited 30 s to begin, it steps aside, and runs in the background.

A coordinator logs `overloaded` when it begins, and `ballpark_queries_total{end="refused"}` counts the refusals. `make bench-bursts` measures a burst.
