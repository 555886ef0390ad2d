# A load that waits for nobody

**The problem.** [Forty billion events took 698 s to load](where-the-time-goes.md) on 400 machines, against a limit of 42 s. And [one disk that hung in a sync](checks/the-promises-on-one-engine.md#a-sync-that-hangs) stopped a table's writers for a minute.

## What the records of that run show

These are the coordinators' logs, and the counters and profiles of four of the workers.

| Seen | Cause | Now |
|---|---|---|
| 20,000 lanes took 26 s, and nobody was busy. | They came in 400 files, and were routed to 1,024 partitions before they proved to be few. One builder then made **19,541 requests for a row each**, eight at a time. That was 24.8 s of the 26. | It asks each node once. |
| A worker read for 35 s, and then waited 27 s for the last reader. | Nothing was built until all was read, and no reading was repeated. | Both are mended. |
| Building began slowly. | The coordinator fell silent for 2.6 s as it regrouped 3.2 million shares. A worker then served spools for 20 s, and was idle for 10 more. A builder's requests ended *in order*, eight at a time, so each slow holder stopped all eight. That this explains the rest is our reading. | Shares are sorted as they come. Up to 32 requests are out, and end in any order. |
| That worker was idle for the last 90 s of the part. | Late builds were not repeated. | They are. |
| Publishing took 55 s. | It read every copy, and only of 32 partitions at a time. | Fresh copies are not read. |
| A sixth of the workers' time went on clearing pages. | A busy node gave its freed memory back every 10 s, and the next build faulted it in again. | During a load, every two minutes, while memory is plentiful. |
| On 40 machines, 13% went on seeking keys. | Each build sought all its keys in every earlier segment of its partition, which is a square too. | Not where the ranges of keys are apart. |
| An eighth of reading was LZ4. | Each partition's share of a block, about 900 rows, was an Arrow stream with a frame for each buffer. | Shares are bit-packed, a column of the block at a time. |

## When is work late?

| Option | |
|---|---|
| A shorter deadline for the disk's probe | It finds a hung disk and no slow machine, and a busy disk would count as stuck. Not built. |
| The coordinator queues the builds, and workers take them | It would have to know each worker's threads and memory. Not built. |
| **Against the median of the same write, and only toward a worker with little to do** | Chosen. It needs no knowledge of machines, and a cluster that is slow all over repeats nothing. |

A build's time includes its wait in the worker's queue, and the last of a queue takes twice the median. So the test of time alone would fire in every load. The second test, that the other home has under half as much to do, makes that a stealing of work.

Copies are treated differently, since one that is made elsewhere must be moved home later. So a partition's next build no longer waits for the copies of the last, and no copy is late while builds still end.
Only one home is found late at a time: if the fault is with the builder that they fetch from, all are.

## What may be taken on trust

The check before publishing exists for copies that have lain for days. We could have dropped it, or gone by the age of the staging table. But a worker knows better: it notes each file's time of change as it writes it, and skips the check if that is the same and under an hour old.
It still reads the first block past the cache. A restart, a new disk, or a write to the file all lead to the whole check. What is not found is rot within the hour, which a load in one part never found either.

## Parts still follow each other

Two parts at once would not count each other's keys, and the first queries would then have to count all of them. So reading and building overlap within a part, and not across parts.

## What it gave

Both builds were lightly optimised, and ran alternately on a host with a load average of 50 to 140. So the wall times say little, and these are the core-seconds of the workers and the coordinator.
The rows are the generator's events, sharded by `event_id`, in Parquet.

| Load | Before | After |
|---|---|---|
| 60 million, imported by one worker on two cores into two partitions. Like a machine of the large run, it does many builds. | 83, 72, 68 | 48, 46, 42 |
| 20 million, imported by three workers into 1,024 partitions and three copies | 45, 41, 44 | 38, 28, 27 |
| 20 million, sent through the coordinator to one worker | 24, 18, 22 | 13, 14, 12 |
| The coordinator's part of that | 9.8, 7.7, 9.9 | 4.3, 4.4, 4.2 |

**The changes were not measured apart**, but for the profiles above, and the last row, which only the packing of shares can have changed.
Smaller ones are in those figures too: outliers and sketches are found with a branch that is seldom taken, and a band's roll of keys no longer walks all the keys of its build.

On 40 machines, release builds loaded 4 billion events and the other tables once each. The second run also loaded its four tables at once, so the gain is not all the engine's.

| | Before | After |
|---|---|---|
| In all | 229 s | 155 s |
| The events | 203 s | 153 s, beside the other tables |
| The workers' core-s | 7,100 | 5,400 |
| Idle | 35% | 20% |

That is a quarter less CPU, where this host showed over a third less. We did not find why.

**Not measured:** a load on 400 machines, what repeating gains beside a machine that is slow and not hung, the time to publish, and the bytes that are sent.

## A first mend that was not enough

With builds and copies repeated, `sick_side_files` passed with seed 1, and failed with 80917. One `UPDATE` went on after 8 s, without the hung worker's copy of its mask.
The next one's *search* went to that worker, and waited for 50 s. By the code, it needed that mask, whose turn the hung sync still held. It may also have waited for a place among the builds.
So we mended neither lock, and had a late search repeated by the other holders. The scenario then passed with seeds 80917 and 11, once each, and the first logged two late searches.

## What still stands in the way

A machine's 100 million events now take about 75 core-s in one copy on this host, or 37 s of two cores. On 40 machines, with three copies, they took 135 core-s, and the load was 3.7 times its limit of 42 s.

| | |
|---|---|
| The profile is flat. | Gathering a band's rows takes a tenth of it, and copying memory, clearing pages and sorting about a twentieth each. |
| Every builder needs every reader. | What a slow machine has spooled can be fetched only from it, and if it is lost the part is read again. |
| A part ends with a barrier. | The next is not read while the last builds and copies end. |
| Keys that do not count upward are still sought in every earlier segment. | That is so of events that are sharded by `quote_id`. |
| A correction beside a disk that hangs takes 8 s. | Its build and its copy are each given 4 s, and again once the worker's 10 s as a laggard are over. |
| Compaction and projections repeat nothing. | They wait until a hung disk counts as stuck. |

## The rules in force

These details were taken over from the manual, and are later than the text above.

### A late worker

A write does not wait for a worker that is slow, or whose disk hangs. The work is done again elsewhere, and whichever ends first counts.
The coordinator logs each case, and pays for it from [its budget for lateness](../docs/overload.md#when-many-nodes-are-late).

| Work | Is late after 4 s at least, and | Then |
|---|---|---|
| Reading files | 1.5 times the load's median, once no file waits | An idle worker reads them too. |
| Finding a correction's rows | 1.5 times the median | The other holders search those segments too. |
| Building segments, or a mask | 1.5 times the median | Another of the partition's holders builds them too, if it has under half as much to do. |
| Keeping a copy | 3 times the median, and no build has ended for 4 s | The next host in line keeps it. With none, the write goes on with two copies, and repair makes the third. For 10 s the late worker is given no new copies. |

Larger steps are given longer. A write still waits until its rows are on two hosts, and in two zones if two are up.
Compaction and projections repeat nothing, and with `--copies 1` only reading is repeated. Rows that a slow worker has already read must still be fetched from it.
