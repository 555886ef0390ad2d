# What carries a round's tasks

**Problem.** The starting design has datafusion-distributed's workers run our tasks, and allows our own
transport only for a part that a trial shows cannot meet the brief. The tightest demand on a transport is that
CPU to usable may grow less than 3x from 10 nodes to 1,000. A query was budgeted at 0.4 core-seconds on a few
workers, and at about 700 tasks on 1,000. That leaves 0.8 core-seconds, or **1.15 ms for each task**, for
everything that is done once a task: sending it, scheduling it, setting it up and merging its reply.

**Decision.** A round's task is a plain gRPC call with a lease. datafusion-distributed keeps the part it is
good at: its planner, workers and Flight streams run every query that cannot be estimated (`exact-only.md`).

## The trial

`crates/transport/examples/trial.rs` (last in 8e22be8) starts real worker processes on loopback, under mutual TLS. At d245a0b a
task went through datafusion-distributed 4.0.0's `Worker` and `WorkerChannel`, as cheaply as they allow: a plan
of one custom node, a fresh `TaskKey`, a session with no functions or rules built once and cloned, no
compression, and the plan sent at the same time as the request to execute it. The host had 32 cores and was
shared with other work, so each figure comes with its load average. Requests are 2 KB and do no work.

| CPU for one request, asking + answering | Their task | Plain call |
|---|---|---|
| One worker, 100 B reply, load 5 | 342 + 292 µs | 162 + 60 µs |
| 1,000 workers at once, 10 KB reply, warm, load 5 | 231 + 811 = **1,042 µs** | 104 + 184 = **288 µs** |
| The same at load 80 to 160 (b4b1f84) | 318 + 970 = **1,288 µs** | 166 + 253 = **419 µs** |
| Median time, one worker, 100 B reply, load 5 | 0.42 ms | 0.18 ms |
| Median time for all 1,000, load 5 | 93 ms | 44 ms |
| Median time, 2 MB reply, load 5 | 1.8 ms | 1.3 ms |

Their task is two HTTP/2 streams, a cache entry, a `SessionConfig` and the list of default functions (built
before our session builder is asked, so that we cannot avoid them), a protobuf plan and a Flight schema.

Everything else in the trial passed, with our leases and pulses around their worker. Alone, its channels have no
time-outs, and it keeps a plan for ten minutes.

| Their task, three runs at loads from 5 to 160 | |
|---|---|
| Pinning | every reply came from the process that was asked |
| Cancel | work stopped after 0.15 to 0.28 ms |
| Paused asker | work stopped after 1.2 s |
| Paused worker | silent after 0.69 s, task failed after 1.1 to 1.2 s, noticed 6 to 14 ms after resuming |
| Killed worker | task failed after 2 to 3 ms; 192 ms on the overloaded host |
| Idle for 5 s | 0 bytes sent |
| Own memory of an idle worker, of 1,000 | 18 MB; 5 MB with the allocator's huge pages off |
| The same for real workers from `cluster up` | 6.2 MB each and 6.1 GB in all, huge pages off |

Then both ways ran in the real engine, from one build (34eb7c1, `BALLPARK_PLAIN_TASKS`), alternately: the
headline query to exact in four rounds at 40 million events, 8 queries a run, at a load of 105 to 210.

| Core-seconds a query, all nodes | Their task | Plain call |
|---|---|---|
| 6 workers | 0.75, 1.20, 0.92 | 0.90, 0.95, 0.80 |
| 1,000 workers | 4.98, 6.42, 6.40 | 4.71, 4.27, 4.50 |

## Why

On a few workers the two cannot be told apart. On 1,000, an empty task of theirs uses 90% of the allowance on a
quiet host and more than all of it on a busy one, before the engine has done anything. No work on the engine
could then meet the target, so this part was replaced. It also made the crate smaller.

This is necessary and not sufficient: with plain calls, that query still cost 5x more on 1,000 workers than on 6
(7x with theirs). The rest is in the engine. Had the only target been a p99 of 5 s, theirs would have stayed.

## Wrong guesses

- That the session would be the cost, and a cached one the cure. The figures above are with it cached.
- That handshakes were free. With P-256 certificates and the library's default key exchange, connecting cost
  the asker 8 ms of CPU for each worker. Ed25519 made it 4.7 ms, and X25519 alone 1.5 ms (b4b1f84).

## Telling a silent node from a busy one

Requests have no deadline, since a load's may honestly take minutes. `link.rs` describes the pulses that stand
in for one. Its thresholds come from the promise to stop within 2 s, not from tuning: a lease of 1.2 s, renewed
every 250 ms with one renewal out at a time, ends at most 1.45 s after a cut in either direction.

## Fuzzing

`tests/cluster/node_protocol.rs` damages real requests and sends them to a real worker. Ten minutes with
`BALLPARK_FUZZ_SEED=2` sent 204,852 of them, of ten kinds. The worker stayed up; 86 made a handler panic, which
failed that request alone. The coordinator's port and datafusion-distributed's streams are not fuzzed.
