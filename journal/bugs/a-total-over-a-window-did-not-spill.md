# Windows over whole partitions, and one group's percentiles, did not spill

**Found by.** A model tester of memory (W75).

**How it showed.** `SUM(x) OVER (PARTITION BY k)` or `COUNT(*) OVER ()` beside 600 MB of rows ended with `out_of_memory` on nodes of 512 MiB. So did `NTILE`, a running total over many ties,
and a median of more values than `--exact-memory` holds.

**Cause.** DataFusion's window holds all its rows until it has the last, and one that streams holds a row's peers. A percentile keeps its group's values in one list.

**Fix.** After a shortage, such a window goes one partition at a time, and writes a large one to disk (`exact/physical/partitions`). Each call reads that once for its totals or the ends of its ties, and then all
go through it together. After a second shortage, a percentile's values are sorted and thinned to the few ranks that matter (`exact/physical/thinning.rs`). A first attempt asks the node's guard before it joins a run of peers.
A side of up to 512 KiB is hashed even after a shortage (`exact/physical/fuse.rs`).

**The option that lost.** `11828716` made a grouping of a total, and joined that back. It covered only plain totals of rows that are the same when read twice. And a window over a runaway join, which had been refused
for memory, ran on without bound, since nothing was kept. `54134b9c` removed it. Now the rows count against `--exact-spill`, and a plan that is expected to have over a billion rows, and 32 for each that it reads, is still refused for memory.

**Test.** `tests/defects/test_beyond_memory.py`, and `test_an_aggregate_over_whole_partitions_spills` in `test_memory.py`.

**Cost.** None at a first attempt. A later one writes each partition of over 4 MiB once more, and the last sorts the rows once for each value that has percentiles.

**What is left.** One side of a join with no equality, which was not tried. A percentile under `DISTINCT` or grouping sets. A `RANGE` frame that slides holds its rows. One of over 64 MiB of `ROWS`, and one that runs from near the row to
the partition's end, hold the partition's values, though not its other columns.
