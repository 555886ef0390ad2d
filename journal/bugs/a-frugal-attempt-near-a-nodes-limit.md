# A query that can spill was refused by chance, on a small node

**How it showed.** `test_AF02_a_not_in_keeps_no_rows_*` failed with `out_of_memory` in one full run, on a busy host. [A sorted `STRING_AGG`](a-sorted-string-agg-was-not-counted.md) had failed the same way before.

**Cause.** A node of 512 MiB refuses work that has grown once it holds about 256. The frugal attempt had a thread for each core, and each thread's heap keeps blocks that it has freed.
The same query on two workers of 512 MiB, on a release build, with the memory read every 5 ms:

| Cores | Threads | Its pool, MiB | The frugal attempt's peak, MiB |
|---|---|---|---|
| 16 | 16 | 64 | 203, 235, 233, 224, 221 |
| 16 | 16 | 16 | 224, 218, 224, 223, 220 |
| 16 | 4 | 64 | 179, 161 |
| 16 | 2 | 64 | 146, 146 |
| 2 | 2 | 64 | 133, 133 |

**Two wrong guesses.** We first blamed the batches between operators, and repeated an attempt that was refused within 5 s. That made the refusal rarer. We then meant to bound what operators are granted beyond their pool.
The second row shows that this would have gained nothing.

**Mended.** A frugal attempt has a thread for each 256 MiB of its node, and at least two. The repetition is gone. A node with that much for each core is not affected.

**Tests.** That one, unchanged, and one of the count of threads in `exact/node/allowance`.
