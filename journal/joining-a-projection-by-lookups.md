# Joining a projection by lookups

## The problem

A projection's rows were joined by SQL on the exact-only path, which shuffles both sides of each join. We did not expect that to
reach 400 workers. **This was argued from the data and the code, and the shuffle was never run at that size.**

- One tariff is on 4% of the events, and 1% of them have no quote. A shuffle sends all of a key's rows to one worker, which among 400
  would get 16 times its share.
- Every step reads and shuffles all the quotes again, and a worker's share of them is about all the memory that an exact query may have.
- Every worker streams to every other, and one that is silent for a moment loses the attempt.

| Option | |
|---|---|
| Join the partners to each other first | The frequent tariff is on as many of the quotes. Not built. |
| The partitioned lookups of queries with estimates | They work for any key, but keep an index in memory, which a small load would have to find built. Not built. |
| **Send each distinct key to a holder of its partition, which seeks it in its segments** | `eb8ba57`. A frequent key is sought once for each block of rows, and no holder keeps anything. |

It needs each partner to be sharded by a key of its join, as a table that is loaded by its own key is. Otherwise the SQL remains.

On 40 machines of 2 cores, 4 billion events and their quotes took 309 s. In the run before, a step of 667 million rows took 22 s to join and spool, and
32 s to build. So the join is the smaller part.

## What a thousand workers showed

Each worker was given its whole share of a step as one order. With 10 billion events on 1,000 workers that took 14 minutes:

- One machine was slow by nature, and all waited for it.
- One worker was silent for 3 s, twice, and each time the step was lost: 3.7 and 2.1 minutes. We did not find out why it was silent.

Orders are now a quarter of a share, and are taken from a queue by whichever holder is free. One that fails goes to another holder. A worker with
spooled rows is waited for in proportion to them. **This has not been shown to help** (`e13ce37`). The next run on 1,000 workers lost six machines for good before its first step ended.
On 40 machines the build outlived the loss of four and lost one step, but a step took 42 s where it had taken 32, in a run whose loading was a quarter slower too.

## A load must wait for its refresh

A small load brought its refresh if that took under 4 s, and otherwise left the projection behind. Under faults, at 4 billion events, one load
met a paused worker and gave up. Queries then read the tables, which overloaded the workers, so nearly every later load gave up too. Sixty analysts
got 7 answers in one half-minute and none in another, and 50 queries failed.

Nobody is waiting at a screen for a load. It now waits a second for each 25 million rows of the projection, up to a minute, and tries again after
a transient error (`a5f700a`). In the next run, 200 analysts went through three faults, and no load left a projection behind.

## Two builds at once

A build that took a worker's whole budget of memory read its rows while the cores were idle, and most machines then waited half a minute for the last.
An import's builds are now half the size, and each goes to the home with the fewest under way (`a5f700a`). **No gain has been shown**: four billion events
took 220 s before, and 177 s and 222 s after. A third of a build's time is the kernel's, mostly in clearing pages.
