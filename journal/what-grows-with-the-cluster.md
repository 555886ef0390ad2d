# What grows with the cluster

The [runs on 40 machines](checks/four-billion-after-the-redesign.md) left five faults, and nothing had been run with side files on hundreds of workers.

## The five faults

| Seen | Cause | Cure | Test |
|---|---|---|---|
| Workers used a core long after every query was cancelled | Tasks leave wishes for side files, and those were granted whatever became of the query | Laying out runs on a lease of 0.7 s, which tasks renew. A query that ends uncancelled lifts the limit, until the next query's task. | `test_laying_out.py` |
| A shuffled join turned to the exact-only path, and never ended | A range is offered only to its owner at first, so an owner's want of memory seemed to be every holder's. A full disk was never retried at all. | Both go to another worker, and are then waited out for 100 ns a row. | `test_liveness.py` |
| The cache filled a disk | It was allowed to | It evicts at half of the reserve | `full_disk.rs` |
| A worker's cut made two coordinators of three give up their queries | When a cut heals, one coordinator's link is back up to 2 s before the others'. That was allowed for only after an outage of most workers. | While most workers are in reach, another coordinator must be ahead with one for 3 s. | The scenario `workers_return` |
| `WHERE shard_key IN (..)` read the whole table | Only a join's keys were sought by their positions | A list's are too, in queries with no estimates. Each piece is still asked for. | `test_listed_keys.py` |

The first, second and fourth were reproduced on the earlier build by those tests.

Two other cures for the first were not built. A cancel that withdraws its wishes cannot reach a worker that is cut off. Laying out only within tasks, as dealing does,
would make the first hundred queries slower, and leave an idle cluster with nothing laid out. The lease's price is that an analyst who is alone, and cancels every query, gets side files slowly.

## A shuffle at 40 billion events

This is arithmetic, for 400 workers of 8 GiB and 1,024 partitions. `price_against_market` to exact sends 0.5 to 1 billion quotes and twice as many events, at about 7 bytes each.

| | Before | After |
|---|---|---|
| Owners | 58, every seventh worker, less the slow. With 64 ranges, six or more had two. | One for each range, 64 to 128. A slow one gives way to its neighbour. |
| Right blocks at one owner, which keeps 200 MB for all its shuffles | 110 to 220 MB | 55 MB |
| Relayed through one merging node in a stage | Up to 200 MB, since any partition of under 4 MB counted as small | 16 MB |
| Pulls for one side of a round | 26,000 | Up to 51,000 |

`one_carriers_market` broadcasts up to 5 MB, which is 100 MB from the coordinator and from each merging node. That was left.

## Every worker asks every other

A segment that has no side files seeks its keys at the holders of all partitions. On 200 workers with one copy, sharing six busy cores, **the first headline query had read nothing after 11 minutes.**
Each worker had 800 sockets, and they found each other silent 143,000 times. One silent holder fails a whole exchange when there is no other copy.
A link that was late also opened a second connection for its pulses, which doubled the handshakes at the worst moment.

Pulses now share the first connection unless it is carrying much, and an asker keeps to one holder of each partition. That trial took 30 GB, and was not repeated.

On 1,000 workers with three copies the first query took 43 s, and laying out ten minutes, with the machines 55% idle. Each segment waits for the slowest of 512 holders.
So a worker lays out [several at once](side-files.md#what-they-take). One exchange for several segments would also save calls, and is not built.

## One owner for a thousand askers

Under load, those 1,000 workers stopped answering ten seconds after the first `UPDATE` of the quotes. The list of a partner's outliers has one owner, and after each change every worker
asked that one for it, each with the partner's whole layout. The owner grew by gigabytes and fell silent, and all went on to the next. Now they ask one of about √n relays, so no node has many more than √n askers.
A small call that elects one builder would have saved the layouts, but left the owner with a thousand copies of the list to send.

Slow workers never came back from that, since every peer dialled them anew each 2 s, until they had 20,000 sockets. Plain backoff would have delayed the end of every cut.
A cut takes no connection at all, so only a node whose kernel has taken one is given 20 s.
