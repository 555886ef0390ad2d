# What a query spilled had no checksums

**How it showed.** One flipped bit in a file that one worker had spilled gave a wrong answer that was marked exact, in a shuffled join and in an exact-only window alike. A page of a shuffle's spill that could not be read ended the worker.

**Found by.** A tester of the core promises and a tester of the operator's tools, each by themselves.

**Cause.** Spills were taken to be as sound as memory. But the kernel may drop their pages, and read them again from the disk.

**Fix.** A parcel carries a checksum from when it is made, which whoever opens it checks, and its file is mapped as segments are. The query then goes on without estimates.
DataFusion's spills are checked block by block as they are read (`exact/node/checked.rs`), and the attempt is made again. The rows that a coordinator gathers on its disk are checked when they are whole, and [again as they are used](rows-damaged-while-they-are-sent.md).

**Test.** `tests/defects/test_spills.py`.

**Cost.** A hash of each spilled byte as it is written and as it is read, and a hash and a copy of each parcel that is opened. A parcel is some 9 bytes longer in the node protocol. A coordinator reads a large answer back once more.

**Who tried to break it.** A second tester ran sorts, windows, a grouping and a full join of 1.5 million rows with 32 MiB of `--exact-memory`. The answers were
DuckDB's, and no node reported damage. No further damage was tried.
Another zeroed, overwrote and halved the spills of shuffled joins, a window, a `CREATE TABLE AS` and a coordinator, once or for as long as the query ran. All ten such answers were DuckDB's. A coordinator died if a file that it had already mapped was cut short, which the next fix mends too.
Another engineer listed the other files that a node or a client writes and reads back, and damaged those that had no check. [Three gave wrong rows](rows-damaged-while-they-are-sent.md), and are fixed.
