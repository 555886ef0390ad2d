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

## Not covered

- A *stored* text may be of any length. Megabyte values that a join repeats are counted when they become keys or
  are sent online, but not between the exact-only path's operators.
- Growing a hash table is still one step, whose time follows the number of groups.
- The look needs Linux's `/proc`. Elsewhere only the budgets and the limit on text apply.
