# The check of projections

By someone who had not written them, from `e42ad0b` to `ca8d0ea`, on one host of 32 cores that others kept at a load average of 40 to 330.

| Promise | Tried | Outcome |
|---|---|---|
| Exact answers are DuckDB's | About 3,500 random queries in 14 worlds, 45% of them read from projections. Keys of 18 types, in 51 pairs. About 400 random steps of concurrent loads, late and repeated partners, every correction and growing partitions, with queries after each. | No wrong answer. One panic, below. |
| A load is in every later query | The same, through both coordinators, and the fault scenario | Held |
| A token resumes | After its projection was dropped or rebuilt, and on the other layout | Held |
| Intervals cover | Three cases of the coverage table, 300 runs each: 93.7% at the lowest. Four million sorted rows with late outliers in partners, a trickle and compaction, 100 or 200 runs each: one cell of 90%, and the rest 91% or more. | Within chance, for some 240 cells |
| Grants | A reader who may not read the partner | No value. [The name and sizes](../../docs/layouts.md#projections) show in `EXPLAIN`. |
| A build survives any fault, and disk is given back | `make faults FAULTS=projections` | [See below](#under-faults) |

## Mended

| | How it showed |
|---|---|
| A projection of a staging table outlived it | Every coordinator panicked as the load was published. |
| A column with few stored values, such as a shard key of 100, was sized by its whole page | The estimate passed the budget, so five askings built nothing. |
| A lookup compared every key of a position with every row | 7.3 GB on a worker for a partner of 24,000 rows that is sharded by a part of its key. |
| A pilot's ranges were applied to a table that a projection had absorbed | One random query in 200 failed with a panic. |
| A restore lost an admin's projections | |
| Each load began a lagging projection's whole backlog, and lost the finished refreshes with the rest | The loads took the workers' slots for exact queries from the leader. |

## Under faults

Every run, all with seed 1. No run lost a load, or had a wrong answer or a short interval.

| Engine | Load average | |
|---|---|---|
| About `e42ad0b`, twice | 43 to 143 | The disk's rule **failed**, by the scenario's own mistake: it counted cached copies and the catalog's mirror as files of their own. Counted rightly, the second run's record has 72 bytes over. |
| `23082c6`, before a rebase | 95 to 314 | `projections_get_built` **failed** once in 9 waits. That led to the last mend above. |
| `8f1660a`, before a rebase | 140 to 174 | Passed. The longest wait was 5 s. |
| `f70143b` | 190 to 330 | `projections_get_built` **failed** four times in 9 waits. The host had run out of memory too: 29 of the leader's steps failed, and 52 loads gave up waiting. |
| `ca8d0ea`, with the pilot's mend | 71 to 103 | Passed. The longest wait was 4 s. Nothing in between bears on the failure above, so both count. |

**That is not mended.** The logs show 31 refusals for want of memory, and the leader's pause doubles after each failure, up to 205 s. Besides,
no query reads a projection that is one load behind. The leader's step takes in only what was pending when it
began. So under a load a second, a projection becomes current only if some load's own refresh ends within its 4 s. Builds give way to
other work, and half of this scenario's rows lack a partner, so that a load of a few partners has all their segments built again.
On a starved machine that takes longer, and the projection stays just behind. Reading pending segments beside it would end this.

## Also seen

- In one random query, a UNION ALL of sums of decimals with 4 and 2 places kept 4, where DuckDB rounds to 2. The SQL is that of world 24 of the projected worlds.
- One random world's projections were not built within two minutes, while the host had no memory left. With memory, they were.
