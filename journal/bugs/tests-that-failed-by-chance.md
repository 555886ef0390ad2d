# Tests that failed by chance

CI refused three submissions, each on another test. A review of the code named the causes.

| Cause | Reproduced | Remedy |
|---|---|---|
| The outage of `brief` came once any query had five lines, and could catch no interval | No; CI's log has the lies that found no place | The outage also waits for a further query, of a hundred rounds, to state an interval. It is struck from the queries' own updates. |
| Lies were planted in fresh records, which may lack a place for them | As above | They are planted in records that are kept, 6 MB in all. Each must pass its rule before the lie. |
| Work at a niceness of 10 was timed beside other tests | No | `test-serial` for Rust, and `apart` for 14 more Python tests. The rest have a core for each runner. |
| A lone query was told `node_is_full` | Yes | [A bug of the product](a-query-waited-for-its-own-memory.md) |
| `five_cores` took its neighbours' cores | No | `test-wide` |
| Five scenarios ran at once | No | Two, counted by affinity |
| A query ended between two scrapes; a load committed between a poll and a pause; a sleep stood for etcd's write | No | The scrapes are in the other order; the files are counted while the coordinator stands still; the write is awaited |
| Property tests had no seed | No | One in `make test`, fresh ones in `make fuzz` |

D20 and P03 wait for the coordinator's log and for the query's new start, where they slept. Left as they are: the two strict expected failures of `test_memory.py`.

**Checked by** a model tester who wrote none of it. No test, limit or seed is dropped. The slow query can bring the outage before the others have had five lines, if it reaches 70% first.
A fixed seed sees the same cases for ever.
