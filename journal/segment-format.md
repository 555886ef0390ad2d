# Segments are not Parquet

## The problem

A query reads slices: a few thousand rows from the middle of each of about 16 files, and a hundred or more
pieces of hot keys, a few dozen rows each. Parquet is made for reading row groups whole. The first plan was
to keep it and make its pages small. The alternative was a format of our own, which had to earn its code.

## How it was measured

`cargo run --release --example slices` builds 4 of the 64 partitions of 400 million events
(25 million rows, about 31 bands each), and reads every slice of their later half in random order. A *large*
slice has 98,353 rows in 169 ranges, a *small* one 12,294 in 118. Figures are one thread's CPU time, in ns a
row, the best of five passes.

**The machine was badly overloaded throughout** (32 cores, load average 58 to 210), and the same binary varied
by up to 2x between runs. Only ratios beyond that mean anything. Sizes are exact.

## Parquet against bit-packed pages

The rival is `crates/larkspur/examples/slices/parquet_rival.rs`, added in e3ac6dc and run at 4f1bf2d with
`-- parquet`. It has the same rows in the same order, in memory, with its metadata and page index cached. It
is handed the row ranges, verifies no checksum, and finds no key runs. Segments do verify every page.

| Format, rows in a page | Bytes a row | Large: revenue | Large: + quote, lane | Small: revenue | Small: + quote, lane |
|---|---|---|---|---|---|
| **Segments, 256** | **12.1** | **1.7** | **3.5** | **3.5** | **10** |
| Parquet plain, 256 | 45.6 | 7.3 | 25 | 34 | 101 |
| Parquet plain, 1,024 | 44.7 | 3.9 | 13 | 13 | 45 |
| Parquet plain, 1,024, row groups of 8,192 | 44.8 | 4.6 | 18 | 24 | 70 |
| Parquet plain, 8,192 | 44.4 | 2.2 | 8.9 | 13 | 55 |
| Parquet delta, 256 | 21.3 | 11 | 35 | 28 | 122 |
| Parquet delta, 1,024 | 20.2 | 7.1 | 21 | 36 | 68 |
| Parquet LZ4, 1,024 | 23.8 | 17 | 36 | 59 | 213 |
| Parquet zstd, 1,024 | 16.9 | 59 | 97 | 269 | 434 |

Parquet can be nearly as fast on one column of large slices, or nearly as small, but not both. Its fastest
layout is 3.7x the size, and 2.5x to 4.5x slower on what the headline query reads. Its smallest is 28x slower.
Segments won, and the rival was removed. The price is that no other tool reads our files.

Two things besides the packing make the difference. The key, and the columns that follow it, are stored once
for each run of rows, and are read that way (`Rows::key_runs`). And timestamps are divided by their common
step, so whole seconds do not pay for microseconds.

## Page size

`PAGE_VALUES` at 4f1bf2d, three alternating runs of each; lowest to highest.

| Values in a page | Bytes a row | Large: revenue | Small: revenue |
|---|---|---|---|
| 256 | 12.09 | 1.4 to 2.0 | 3.3 to 3.7 |
| 512 | 11.97 | 1.3 to 2.0 | 4.0 to 4.9 |
| 1,024 | 11.94 | 1.1 to 2.3 | 4.5 to 5.5 |

Large slices cannot tell them apart, small ones prefer 256, and it costs 1% of the size. It is also one block
of the `bitpacking` crate, which simplified the code, and the least that its fastest packer allows.

## What did not work, and what is not shown

- **The aim was missed.** It was 1 ns a row for key runs with one measure. The best seen is 2.9, and 1.05 for
  the measure alone. None of it has been measured on a quiet machine.
- **Checksums were the suspect**, because the CRC tops the profile of reads. Switching them off in the same
  process moved revenue only from 1.07 to 0.91, and the whole fold not at all (3.07 both ways). The CRC is
  merely the first to touch a page, and waits for memory. They stay on, for every read.
- **Warming pages** ahead of decoding (6e0f955, removed in 4f1bf2d) was the next guess. Alternated in one
  process, the fold of large slices went from 3.07 to 3.15 with plain loads and 3.39 with prefetch
  instructions. Small slices gained (10.5 to 9.0 and 7.7), so try it again if slices become small.
- **Pinning** the longest runs in the footer (6e0f955) cuts a piece of a hot key from five pages to one in the
  headline's fold. That is by counting: the timings, 10.0 to 18.6 before and 7.6 to 11.1 after on small
  slices, overlap.

## Building

Six million events from one Parquet file, one thread, three alternating runs; CPU seconds, user and system.

| | CPU | Bytes |
|---|---|---|
| DuckDB 2.0.1, import and checkpoint | 2.4 to 2.8 | 87.6 MB |
| `read_file`, then `build_segments` | 0.5 to 0.8, then 1.4 to 1.9 | 68.8 MB |

That leaves out routing, the network and syncing. `build_segments` took 206 to 340 ns a row, sorting and
statistics included; Parquet took 85 to 286 for the encoding alone. The largest item in the profile was the
kernel clearing fresh memory, so the builder stopped making one large copy of its input; the gain was lost in
the noise. The same rows as CSV took 4.8 s to read, against 5.6 s for DuckDB's whole import.

## How it was checked

- Four properties, against Arrow's kernels on random tables of every type, passed 20,000 cases each.
- Five bugs were planted (no page checksum, a pinned run off by a row, NULL never passing a string test, a wrong
  buffer for long strings, keys not shuffled). The ordinary test run caught each.
- 5.2 million mutated Parquet and CSV files were read in 20 minutes (`BALLPARK_FUZZ_SECONDS=1200`, the test
  `mutated_files_are_read_or_refused`), with no crash. The Parquet and Arrow libraries panicked at 28 or more
  different places; `read_file` turns those into an error that names the file.
