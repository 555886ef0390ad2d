# The loop: buffers, pages, formulas and groups

## The problem

After [the last round](a-cheaper-row.md), exact answers on one wide table still took about as much CPU as DuckDB's. Anything but a
polynomial of columns took two to four times as much: a division, a CASE, a COALESCE, a weekday. The plan was to fuse decoding,
arithmetic and adding over 1,024 rows. Profiles, down to the instruction, said otherwise. Of the headline's samples:

| Share | Where | Why |
|---|---|---|
| 36% | Checking, unpacking and widening pages | Filters had no read-ahead, and a filter's rows were picked one by one. |
| 14% | Finding a row's group, and adding to it | Each key was widened, packed and looked up in passes of its own. |
| 12% | The allocator, `memset` and `memmove` | One load in mimalloc was 5%: the link in a free block, which had left the cache. |
| 6% | The arithmetic that was to be fused | |

## What each change gains

One binary had a switch for each change. The figure is the CPU of all nodes to the exact answer with that one change off, over the
same with all on: the median of seven alternating runs with equal seeds, and their range. The table has 99 million rows, on four
workers of two threads on four cores of a Zen 5. The host's load was 60 to 100 on 32 cores, so believe no gap under 5%.

| Change | Measured on | Without it |
|---|---|---|
| Formulas on machine words (`kernels`), which decline what they cannot prove | A CASE of decimals, and months (three runs) | 1.80 (1.69 to 1.82) |
| A grid in front of the groups' dictionary | Two texts, 30 groups | 1.30 (1.25 to 1.35) |
| | Month and lane, 138,000 groups | 1.12 (1.02 to 1.31) |
| | A text and an id, 184,000 groups | 1.08 (0.98 to 1.20) |
| Sums are asked for 32 rows ahead | 184,000 groups | 1.27 (1.18 to 1.40) |
| Tables of up to 256 entries are looked up in registers | Two texts, 30 groups | 1.19 (1.14 to 1.24) |
| Few groups have four copies of their sums | Two groups; integers, then floats | 1.06 (1.01 to 1.16); 1.09 (0.99 to 1.17) |
| A thread gets its last freed buffer back | The headline, and a query of four filters | 1.08 (1.02 to 1.20) |
| A filter's rows are listed and picked by AVX-512 | The same | 1.06 (0.95 to 1.29) |
| A focus on integers is tested in registers | The same | 1.06 (0.98 to 1.20) |
| Filters read ahead, and a frame asks for the next one's first pages | One lane in 300 | 1.07 (0.94 to 1.13) |
| Up to six values of a page are taken without unpacking it | The same | 1.04 (0.92 to 1.12) |
| Small sums travel in two or four bytes | 80,000 texts | 1.06 (0.87 to 1.11) |
| Frames of 8,192 rows, for 4,096 | Six queries (three runs) | 1.05 (0.99 to 1.08) |

Not timed apart: measuring a factor in the pass that multiplies it, not reading the ones of a count, and decoding plain texts by the page.

## The whole

Core-seconds to exact, in turn with DuckDB and with the build from before, at a load of over 100, which about doubles every figure.
The new build also has [a smaller first round](runs-and-strides.md). Its crates above the loop, `exact` and `cluster` among them, were at optimisation level 1.

| | DuckDB | Before | After |
|---|---|---|---|
| The 25 exploring questions, each the median of three | 24.9 | 24.8 | 15.6 |
| The same, with frames of 4,096 rows and plain texts as they were | 25.0 | 24.9 | 16.6 |
| The headline on all rows (this and the rest are single runs) | 3.70 | 1.78 | 1.15 |
| `AVG(revenue / cost)` | 1.87 | 2.51 | 0.69 |
| A CASE that compares two decimals | 0.93 | 1.76 | 0.56 |
| Three sums with COALESCE and GREATEST | 2.69 | 6.69 | 1.78 |
| By weekday, where one decimal exceeds a share of another | 1.48 | 4.01 | 0.83 |
| A MAX by a COALESCE of texts, under an OR | 2.56 | 3.82 | 1.22 |

**The aim of half of DuckDB's CPU is missed**, at 0.62. Six questions on one to three months still take 1.4 to 2 times DuckDB's 0.03 to 0.3
core-seconds. The headline takes 11.6 ns a row on that host, its rounds included. Its plain scan was not timed on a quiet one.

## Wrong guesses, and what was dropped

- **Fusing over 1,024 rows was the plan, and lost.** Even with warm buffers, frames of 2,048 rows cost 7% more than those of
  4,096, and frames of 1,024 cost 22% more. Each column of each frame pays for a list of pages, a cursor and an Arrow array.
  A loop with none of those would be a second scan, which masks and partners' columns would have to join too.
- **Buffers that are used again needed no change to any loop.** mimalloc goes round every block of a page before it returns to a freed
  one, so the cure is a stack in front of it, and it serves Arrow's kernels too. It gains less than the profile promised.
- **A CRC-32 for short inputs**, with 26 carry-less multiplications for a page where the library has 70, gained 0%, 2% and 6% in three
  trials. It led the profile before and after, since it is the last to retire while memory is awaited. It came in `7e0ec310`, and left in
  the commit "Leave a page's checksum to the library again".
- **Prefetching pages past the second cache** (`prefetchnta`) changed nothing, and nor did prefetching in large tables of codes.
- **Dense keys as their own ids** were not built. Ids in the order of first appearance keep the busy groups together, and everything that
  estimates relies on their having no gaps. The grid is a cache of them instead, so it can be thrown away whenever the keys outgrow it.

## What stands between the loop and the roofline

| Part | What to try |
|---|---|
| Every value is widened to 64 bits, where the roofline stays in 32 | Keep a page's distances, and fold its least into the polynomial. |
| A sparse read waits for whole pages, since a checksum covers all of one. One lane in 300 reads nearly every byte of every column. | Store the busy values of a column apart. |
| A month of a table lies in one or two bands of time, whose rows are in the order of their keys. It is read as 7 to 14 million rows, where DuckDB reads 4. | Narrower bands for recent rows. |
| With many groups, each task hashes its texts, and its reply is copied eight times on its way through IPC, postcard, gRPC and TLS. | One table for a worker's tasks, and codes on the wire. |
| The exact-only path still has Arrow's kernels and DataFusion's grouping. Float variances and percentiles take their second pass there. | Give it `kernels`, or make the second pass a recipe. |
