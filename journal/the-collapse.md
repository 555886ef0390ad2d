# The collapse at sixteen billion

**The problem.** With 90,000 segments, compaction under way and the 200 analysts, [the cluster never recovered](checks/sixteen-billion.md#why-16-billion-is-missed) from losing a coordinator.
A cause had been guessed, and a mend made (`e56bd1c`), and neither had been tried.

## Reproducing it

`make bench-segments` has 12 workers, 3 coordinators and etcd on one machine of 8 cores, with 90,626 segments in 512 partitions. Compaction commits every few seconds, and a coordinator is killed at 180 s.

A first version did not collapse. Its queries took 0.4 s, so the kill moved only two or three. The real run had 85 queries running on to exact, on many old snapshots, and the benchmark now has too.

| Build | Answers in each 30 s before the kill | After it | Failed |
|---|---|---|---|
| `8cd8b4f` without `e56bd1c`, as at 16 billion | 160 to 201 | **16, 0, 0, 0, 0** | 329 |
| `8cd8b4f` | 98 to 134 | 121, 128, 125, 138 | 6 errors |
| With the mends below | 124 to 134 | 163, 157, 158, 159 | 0 |
| And with prunings remembered, and a new sampling design | 173 to 200 | 193, 200, 182, 187 | 0 |

The machines were lent, and their speed drifted by a third, so compare each row only with itself. The workers are saturated throughout, but in the last run, whose p99 was 4.0 s.

## The cause

The first two builds differ in one line: whether an old snapshot that has been made again from the log is kept. In the collapse the workers used 4% of a core each, and in each of three
samples of a coordinator's stacks, **one network thread was in `History::at`, and the other seven were waiting for its lock**. Two coordinators also logged that they had lost the catalog, as at 16 billion.

So the guess was right. But that was only what started it. With every network thread held up, every stream fell silent, every client moved on, and each move was another snapshot to make.

## The feedback

| What made a slow coordinator slower | Now |
|---|---|
| Old snapshots were replayed under a lock, and 32 were remembered. | Segments are a persistent collection, so every snapshot is kept. The next history is made aside, and swapped in. |
| A query that had waited a second for a shared read of the catalog began its own. | There is one read at a time. |
| Upkeep's passes over all segments ran in the task that accepts connections. | It has a thread. |
| Each round made its layout on a network thread, by hashing every segment of the table. | Once for a query, on the pool. |
| A plan walked every segment for each column, and was thrown away if its client left. | Summaries are remembered with each partition. A slow plan's first line comes from an outline. |
| Rounds took turns, so a backlog advanced together. | The oldest query's goes first, and only 16 are out. |
| Nothing was refused below 2,000 queries on each coordinator. | [Admission control](admission-control.md). |
| Our clients reset their patience at any line, and paused in step. | Only progress resets it, and pauses have jitter. |

**A wrong turn, which was useful.** The first persistent collection was one ordered map, and walking it made plans several times slower. With every other mend in place, that build collapsed
with no kill at all: 57, 44, 40, 32 and 19 answers. Each plan was finished just after its client had left. Letting late plans stand aside did not save it, since a plan could outlast a client
by itself. That is why there are outlines: the only cure is to keep the client.

## What a coordinator spends

Milliseconds of the three coordinators, from `make bench-segments SEGMENTS=--costs`, with 512 partitions. Each column is one run, on machines whose speeds differ by a third.
The last two leave out upkeep, which takes 0.11 of a core at this size, and have [a new sampling design](../docs/intervals.md) too.

| | `8cd8b4f`, 90,626 segments | With the mends above | With prunings and lots remembered | The same, 1,538 segments |
|---|---|---|---|---|
| A first answer, keeping 512 segments | 184 | 24 | 35 | 26 |
| A resume of that | 201 | 25 | 29 | 22 |
| A first answer, keeping all of them, with a new literal each time | | 264 | 45 | 12 |
| A small load of each table | 48 | 28 | 29 | 25 |
| The last first line of 200 at once | 8.4 s | 1.2 s | 0.9 s | 0.4 s |
| From starting a coordinator until it serves | | 2.9 s | 1.3 s | 0.1 s |

A coordinator that starts reads the whole log. Its chunks went through Raft one at a time, and now come eight at a time from any member that has them.

With 201,730 segments, 1,024 partitions and 400 workers, all on the same 8 cores, the four pieces of work took 58, 63, 40 and 41 ms, and upkeep 0.48 of a core. **A coordinator took 5.6 s to serve**, where the aim is 5,
and these tables have a sixth of production's columns. In the burst, the last first line took 26 s. It had taken 1 s while plans were slow enough to hold the rounds back, so the 400 busy workers probably starved the coordinator.

**What still grows.** A window that keeps another set of segments than the last 40 did costs a pass over them, and so does the first query after a partition has changed.
So do an exact-only query, `ballpark status`, each second of upkeep, and a coordinator's start.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### A slow coordinator

A client that hears nothing moves on, and its query is begun again. So a coordinator keeps talking however slow it is, and does nothing twice for having been late.

| | |
|---|---|
| Reading the catalog | One read at a time, which all queries share, and which goes on if they leave. |
| An old snapshot | All are kept, sharing what they have in common. Nothing is replayed, and no query waits for a lock while the log is taken in. |
| Planning | If a plan takes over 0.4 s, the first line is made from a plan for empty tables. `estimated` may then change in a later line. |
| Compaction, repair and sweeping | On a thread of their own. |
| Rounds | Sixteen rounds' worth of partitions are out at a time, the oldest query's first. A round that waits for a few slow workers counts as a quarter. |
