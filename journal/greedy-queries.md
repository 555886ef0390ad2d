# Queries that want all the memory

**Problem.** The fuzzer's `LEFT JOIN … ON 1e308 = '<100 KB>'` left a worker dead or over 2 GB. A frame has 64,000
rows, so one literal copied to each is 6 GB. Totals, indexes and sorts each had a budget, but nothing counted a
projection, a task's own groups, a window's rows, or `repeat`. In Rust an allocation that fails ends the process.

## Options

| Option | Why not, or why |
|---|---|
| A counting allocator | It cannot refuse: unwinding out of an allocator is undefined. And what one thread makes another frees, so a long query's count drifts. Not built. |
| A static bound on each expression's width | Nested `replace` multiplies its worst case, so ordinary clean-up SQL would be refused. Recursion and `STRING_AGG` need a check at run time anyway. Not built. |
| **Ask the system, and keep single steps small** | Built in d42dbd0. |

1. Work says what it is about to make (`crates/memory`). Every 64 MB the node looks at what is really free. It
   refuses only work during which the process has grown, so the greedy query fails and small ones go on.
2. A look helps only if no single step is fatal. So a text that a query writes or computes has at most 4 KiB, the
   functions that lengthen text take few rows at a time, and an exact-only plan with wide rows has short batches.
3. Planning can blow up too. Sixty CTEs of `v + v` are 2^60 operators once a filter is pushed through them, and
   sixty of `(v, v)` gave no answer in nine minutes. Both are counted first.

## Measured

`tests/cluster/greedy.rs` sends 19 such queries to nodes that are told to keep within 1,024 MiB, with 18 threads a
worker, and reads each node's peak from the kernel.

| A look every | Highest peak, mapped files included |
|---|---|
| 64 MB | 1,050 MiB: each thread had its own 64 MB unseen |
| 1/256 of the node's memory, 64 MB at most | 915 MiB |

That left no slack, and the test failed twice more. A shuffle on computed keys of 4 KB reached 2 GB: threads that asked
together all saw the same free memory, and neither an index's keys nor the joining up of a function's pieces asked at all.
The pieces themselves were asked for only once they were made, and the reserve was a sixteenth of the node; it is an eighth.
What was just granted is now counted against the next to ask. And a window took a coordinator to 1,064 MiB on a quiet
host, between two looks that were 200 ms apart. Each exact-only attempt is now weighed every 10 ms, and closed at once.

An online query whose groups outgrow memory, but which has a LIMIT or HAVING, now goes on without estimates on the
exact-only path, which spills. One that would return them all still fails.

## Cancelling a huge merge

A merge or a sort on the coordinator was one job that nothing could interrupt. With 12 million groups of long
strings, on a host at a load of 100:

| Build | Coordinator's CPU after the client left, three moments in a query |
|---|---|
| d42dbd0 | 2.4, 1.5, 2.5 s |
| bfd425d: merges, sorts and expressions go 64,000 groups at a time | 1.2, 1.5, 1.7 s |
| 083ab9e: long keys share one buffer | 0.1, 0.1 s (the third query had ended) |

The second row was a surprise. The work had stopped, and 89% of what was left was freeing a box for each key.

## Slack

Peaks were still near 890 MiB. Two causes, both mended in a642db0:

- What one query had freed was still resident when the next began, so that one could start at 700 MiB and be
  granted its first megabytes on top. A node that is a
  quarter full now takes freed memory back from the allocator before it looks, at most every 50 ms.
- The limit counts mapped files, and the look did not. The binary alone is 90 MiB. An eighth of a limit is now left for them.

The highest peak became 717 MiB. The price: under `--memory` or a container's limit, one query may grow to half of it,
where it had five eighths.

## Long stored texts

Five texts of a megabyte, joined to 400,000 rows: `SELECT id, body` killed both workers (their address space was held to
4 GB), and was then retried on whichever came back. A join's output is only views, so it looks small, until something
copies it: a function, or the compaction before rows are sent.

| Option | |
|---|---|
| Refuse long texts at load | The limit would have to be a few kilobytes to help. |
| Check each batch between operators | DataFusion's operators copy inside themselves, and coalesce batches again. |
| **Size batches by the longest text that the plan reads** | Built (a642db0). Each segment records it for each column. |

Compaction also no longer copies a column that it would make larger, and an online expression halves its rows until their
texts are 8 MB. The price is that one outlier shortens every batch of an exact-only query that reads its column.

## A test that had been weakened, and the two hangs that it hid

When operators were granted their first megabytes, the test's widest query stopped failing and did not end. It was taken to
be spilling for long, was removed (fbdf5cc), and came back cut off after 12 updates (5217f75). Twelve updates were 2.3 s,
so the test no longer asked that it end, nor saw it spill much. Given a spill limit that a test can reach, it still did not end:

1. DataFusion reports its limit as an I/O error, which we took for a failing disk, and tried again for ever.
2. With that mended, a similar query hung, idle, in 2 runs of 30. By reading: a repartition's refused write leaves its
   file open, and the reader waits at the end of it, with the error queued behind. So DataFusion is now given no limit, and
   the sandbox is closed from outside (6ab2168). None of 100 runs hung after that. The same code can wait on the first of
   two open files for a batch that is in the second; that was not seen, and each batch now has a file to itself.

Every query of the test again runs to its end. The only difference from d42dbd0 is `--exact-spill=512`, without which the
refusal comes only after an eighth of the machine's disk. A reviewer pointed out that no large spill was then merged, so
another test does that, with the usual share. A smaller default would fail large queries that could have been answered.

## A large spill, refused once

That other test was refused with `out_of_memory` once, on a busy host. Its workers may hold 512 MiB of their 1,024 before that, and in 20 runs at once their peaks were 312 to 478.
My first guess was that the refusal rested on memory which had just been freed. A second look, after a pause and a tidying, changed nothing: with 720 MiB, 7 runs of 24 failed without it and 8 with it.
The memory was in use, by batches on their way between operators. On a node of under 2 GiB those are now smaller, and the peaks were 280 to 372.

## Not covered

- A scan [goes by a segment's average row](bugs/a-scan-of-very-long-texts.md), so a page of far longer texts is decoded whole.
- Growing a hash table is still one step, whose time follows the number of groups.
- The look needs Linux's `/proc`. Elsewhere only the budgets and the limit on text apply.

## The rules in force

These details were taken over from the manual, and are later than the text above.

### Turns, and memory

A node runs four of these queries at once, and a coordinator eight small ones besides. The next is that of the user who has the fewest
running, and then the oldest. Once queries have run for 2 s, a user who has under half as many as another may begin more beside them, up to four times
the usual number. A user who has none may begin one until 256 are running. A query that waits out an outage holds no turn.
Once its node has any other work, such a query takes only a tenth of a contended core. If one begins beside more than eight that have run for a second, those keep a seventh of their weight on a contended core, until their attempts end.

When a node runs short of memory, the oldest query goes on, and the others wait and try again. A query is taken for the cause only if nothing else
ended with it, and the node holds under an eighth of its memory once it has left. If there was other work, that must be so three times more often than not.
It then tries smaller batches, joins, sorts, windows, percentiles and counts of distinct values that can spill, and doing without the workers that have less memory than the rest, before it fails with `out_of_memory`.
A join without an equality cannot spill, so one of its sides must fit on a node. So must a window's frame if its start moves from row to row.
Windows and percentiles do not spill in a plan that is expected to make over a billion rows, and 32 for each that it reads.
A query that lacks disk first does without the workers that have less of it than the rest.

A worker drops its indexes if they are in the way. A query waits for the memory of older exact-only queries and of loads for as long as they last, and
for that of queries with estimates for ten minutes.
