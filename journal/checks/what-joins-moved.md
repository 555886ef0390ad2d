# What joins move

`make bench-joins` makes these tables, checks each exact answer against DuckDB, and fails if a target is missed.
**One is, so it fails**: the second row of the join with 1% partners. It uses six workers on one machine and 40 million
events. Bytes are the kernel's count of what the nodes received from each other, so they include filters, requests,
repeated work and TLS. Each query has a condition that compares the two sides, so that rows cannot be summed up before
they travel.

Every table but the last is from one run of that command's script at `813ff8e`, on a shared machine with a load of 100 to 200. Trust the
bytes, and take CPU only as a comparison within a table. The journal has [the design](../shuffle-second-design.md).

## An aligned join

Events with 10 million partners, both sharded by the key. "Read" is the stored size of both, all of whose columns
the query names. The target is under 0.1%.

| MB read | MB moved | Share |
|---|---|---|
| 569 | 0.09 | 0.015% |

## 1% of events have a partner

Neither table is sharded by the key, and the join runs to exact. The *plain* shuffle is the same query with
`"without": ["key_filters", "parcel_packing"]`, and the *packed* one lacks only the filters. The target is under 5%.

| Right rows | Of them with a partner | Plain, MB | Packed, MB | Packed and sifted, MB | Of plain | Of packed |
|---|---|---|---|---|---|---|
| 400,000 | 100% | 641 | 252 | 11 | 1.8% | 4.5% |
| 4,000,000 | 10% | 688 | 268 | 45 | 6.5% | 16.8% |

**The second row misses the target**, against either shuffle. The last column is what filters alone achieve. Rows of
both sides stay at home there, but a filter of 4 million keys is 4.8 MB, each of five other workers needs it, and a
packed row is only 8 bytes. Those filters alone are 3.5% of the plain shuffle.

Left and anti joins keep every left row, so only their right side can be sifted.

## False positives

Each range has a filter of its own, and up to 512 keys are listed exactly. The target is under 2%. No table of a
billion keys was loaded: "filters alone" cuts that many random keys into ranges as large as a shuffle ever makes,
builds each one's filter, checks that no key is lost, and asks about 10 million strangers. Beyond a million keys in a
range, some strangers share a key's 32-bit fingerprint.

| Keys | Measured in | Key ranges | False positives |
|---|---|---|---|
| 1,000 | a query | 6 | 0.00% |
| 100,000 | a query | 6 | 1.01% |
| 2,000,000 | a query | 6 | 1.01% |
| 1,000 | filters alone | 1 | 1.00% |
| 100,000 | filters alone | 1 | 1.01% |
| 10,000,000 | filters alone | 1 | 1.24% |
| 100,000,000 | filters alone | 6 | 1.39% |
| 1,000,000,000 | filters alone | 60 | 1.38% |

## One key matches 10 million quotes

Of 12 million. The target is that no worker receives twice the mean, and that none grows by more than its
`--shuffle-memory=256`, which is 268 MB. Memory is the most that any worker's own memory grew, mapped files aside.

| Join | Hot keys | Busiest worker, MB | Mean, MB | Ratio | Most memory, MB | CPU, s |
|---|---|---|---|---|---|---|
| inner | split | 65 | 34 | 1.90 | 159 | 17.3 |
| inner | not split | 91 | 66 | 1.38 | 167 | 25.4 |
| inner, 1 event in 20 | split | 15 | 14 | 1.06 | 146 | 11.2 |
| inner, 1 event in 20 | not split | 78 | 47 | 1.65 | 141 | 15.6 |
| left, 1 event in 20 | split | 17 | 15 | 1.12 | 171 | 6.5 |
| left, 1 event in 20 | not split | 80 | 29 | 2.74 | 167 | 7.5 |
| semi, 1 event in 20 | split | 14 | 11 | 1.37 | 115 | 7.5 |
| semi, 1 event in 20 | not split | 52 | 23 | 2.26 | 118 | 9.8 |
| anti, 1 event in 20 | split | 15 | 12 | 1.27 | 119 | 8.1 |
| anti, 1 event in 20 | not split | 58 | 26 | 2.21 | 126 | 15.8 |

An owner that is late loses its range to another, who fetches it too. That raises the mean of the unsplit runs, and is
probably why the first row is so near its limit.

## Many shuffles in one budget

Each joins all events to 10 million rows, with neither filters nor packing, in the same 268 MB.

| Queries at once | MB moved | Most memory, MB | CPU, s |
|---|---|---|---|
| 1 | 751 | 150 | 19.5 |
| 8 | 7,129 | 184 | 168.0 |

`--shuffle-memory` is for all of a worker's shuffles together, and is a quarter of its memory by default. Blocks that do
not fit spill, a large right side is joined in portions, and jobs wait their turn. Three things are not reserved ahead:
the pages that a sender has on the wire, totals of more than 16 MiB, and the other joins of the same query.

## The shapes of an unaligned join

The same query, forced into each shape by `without`, at `a8aba28`. The right side is sharded by its key, which is unique.
To 1% is the median of three seeds, and an index that can be kept is warm by the second. A shape that the
planner cannot be forced into has no row. [The journal](../perfect-hash-joins.md#which-shapes-stay) says why each stays.

| Right rows | Pass its filter | Shape | To 1%: CPU, s | MB | To exact: CPU, s | MB |
|---|---|---|---|---|---|---|
| 300,000 | 100% | hash lookup | 0.13 | 0.05 | 1.4 | 0.17 |
| 300,000 | 100% | broadcast | 0.15 | 22 | 1.2 | 25 |
| 300,000 | 100% | partitioned lookup | 0.18 | 7.63 | 2.7 | 208 |
| 300,000 | 100% | shuffled | 0.37 | 15 | 3.8 | 195 |
| 1,000,000 | 100% | hash lookup | 0.14 | 0.05 | 1.6 | 7.72 |
| 1,000,000 | 100% | broadcast | 0.41 | 72 | 2.1 | 84 |
| 1,000,000 | 100% | partitioned lookup | 0.25 | 7.79 | 4.1 | 208 |
| 1,000,000 | 100% | shuffled | 0.66 | 17 | 6.3 | 210 |
| 3,000,000 | 100% | hash lookup | 0.09 | 0.04 | 2.3 | 23 |
| 3,000,000 | 100% | broadcast | 2.64 | 233 | 7.6 | 257 |
| 3,000,000 | 100% | partitioned lookup | 0.22 | 8.49 | 4.2 | 216 |
| 3,000,000 | 100% | shuffled | 1.23 | 26 | 11.5 | 222 |
| 3,000,000 | 10% | hash lookup | 0.32 | 0.09 | 1.9 | 0.17 |
| 3,000,000 | 10% | broadcast | 0.56 | 25 | 1.6 | 25 |
| 3,000,000 | 10% | partitioned lookup | 1.06 | 11 | 4.1 | 31 |
| 3,000,000 | 10% | shuffled | 0.57 | 6.16 | 2.3 | 25 |
| 3,000,000 | 1% | broadcast | 0.33 | 2.23 | 0.4 | 2.25 |
| 3,000,000 | 1% | partitioned lookup | 1.28 | 9.56 | 2.6 | 12 |
| 3,000,000 | 1% | shuffled | 1.05 | 3.10 | 1.7 | 4.96 |
| 12,000,000 | 100% | broadcast | 6.08 | 866 | 9.0 | 895 |
| 12,000,000 | 100% | partitioned lookup | 0.21 | 8.55 | 3.8 | 224 |
| 12,000,000 | 100% | shuffled | 4.38 | 94 | 15.2 | 277 |
| 12,000,000 | 10% | broadcast | 0.83 | 87 | 3.5 | 91 |
| 12,000,000 | 10% | partitioned lookup | 0.94 | 21 | 4.2 | 52 |
| 12,000,000 | 10% | shuffled | 0.80 | 15 | 2.9 | 34 |
