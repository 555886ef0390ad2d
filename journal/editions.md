# A lookup that outlives a change to its table

**The problem.** At 16 billion events [one stall set the p99](rounds-on-a-thousand-workers.md#the-outcome): the tariffs were compacted, and
every worker filled its directories again, all at the same moment. A load of one row would have done the same. Indexes were known by the
ids of their segments, and so any change made them strangers.

| Option | |
|---|---|
| Go on reading the old segments until the new ones are warm | Not built. It does nothing for a load, which the next query must include. |
| Seek while the directory fills in the background | Not built. It spreads the same work, and seeking costs twice as much or more meanwhile. |
| **Know the rows, and not the segments** | `7e4bc3b`. |

A table's *edition* names its rows. A cached index of a whole table is known by it, and so survives a compaction. A new directory
is a copy of the fullest earlier edition's, and reads only the segments which that one had not. A merged segment brings rows that are there
already, so a repeated key can no longer be told by finding its place taken. It is told at the end, when fewer places are taken than rows have a key.

I first named an edition by the table's id and its number of rows, since rows are only ever added. That is unsound. A query may see a load that is
committed and not yet acknowledged, a rollback of the catalog may undo it, and another load may then bring as many other rows. It is now
the random marks of the last 32 loads (`dda8afb`).

    tests/bench_lookup.py 20e6 --workers 16 --hosts 2 --partitions 512

Core-seconds for one join to its exact answer, one run each:

| | Warm | After a small load | After a compaction of four |
|---|---|---|---|
| Before | 5.6 | 14.6 | 14.9 |
| After | 6.2 | 6.7 | 6.5 |

**What is left.** A compaction of the whole table still has every machine fetch it again. A *cached* index, of up to 8 million rows, is still built anew
after a load. So is a witness, after any change.

Three bugs were planted to try the test. It caught a directory that inherits from a later edition. It missed one that ignores repeated keys, since no
order joined the one key that repeated; now 200 do, and it is caught. A copy to the wrong places did no harm: the count of keys came out wrong, and the table was sought.

## Fetching ahead

An index outlived a compaction, but every worker still fetched the new segments, in the middle of a query. Going on reading the old ones would not do: a row's size depends on its segment's
list of outliers, so two copies of a partition that read different segments would draw different rows. So workers tell upkeep which tables they look up, and fetch a compaction's segments before it commits (`d1b56ca`).

With `tests/bench_lookup.py 5e6 --workers 16 --hosts 16 --copies 2 --partitions 32 --layout fixed`, the join took 4.3 core-s cold, 0.4 warm, and 0.5 just after every segment of both tables had been rewritten.
A worker that takes over 30 s is not waited for, and one that began to look the table up since the last survey is not told.
