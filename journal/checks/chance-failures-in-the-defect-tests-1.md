# Chance failures in the defect tests, from A to L

A full run failed three times in a row, each time on one test that had passed before. So a model tester read every test of
`tests/defects/test_[a-l]*.py` and `test_operators_tools.py`, and asked what order of events it assumes that the product does not promise.
A model checker read each change to a test that injects a fault, and found it as strict or stricter. That to `test_copies.py` came later, and another model reader found the same.

## Changed

| Test | Cause | Seen to fail | Remedy |
|---|---|---|---|
| `SC04`, and every user of `held_at` | The client was killed at the first bytes of a reply. A statement's reply begins before its commit, so the statement was cancelled. | In CI | The proxy waits for the whole reply. |
| `D09`, and every user of `keep_catalog` | The live catalog was copied while a checkpoint removed its entries: "the catalog has no entry after 2". | Under load, after it was predicted | The copy is made again unless the catalog had the same files before and after. |
| Coverage in `test_intervals`, `test_large_samples` and `test_joined_columns` | A load shuffles its rows whatever the seed, so no sample is ever the same. [See below](#intervals). | No | `assert_runs_cover` |
| `OB05_queries_and_drops_*` | A fault of the product. [See below](#etcds-next-log-file). | Under load | The test is unchanged. |
| `thief`, `store_url` | A free port was let go up to seconds before its server bound it. | No | `reserved_port` keeps it bound. |
| `*_has_only_just_joined` | A cancel was sent 50 ms after its statement, which may not have begun. | No | It waits for the statement's line in the log. |
| `H16` | Worker 0 need not hold any of eight tables, since placement follows the order of joining. | No | The worker with the most tables is killed. |
| `H31`, both | They gave a first line 1 s, and 1.5 s are promised. | No | They wait for it. |
| `SG01`, and two tests of zones in `test_copies` | A status calls a worker down that is late to answer it. | No | They wait for a status with every worker up. |
| `*_outlasts_more_throttling_*` | The mock had 2 s to join the parts of 144 MB, which is the limit for other tests' hung requests. | No | That export has the usual 30 s. |
| `*_reads_slowly_and_steadily_*` | This expected failure read slowly for 35 s from before its first row, and the 30 s that end it begin only once the buffers are full. | No | 45 s from the first row |

## Intervals

The bound was three standard errors under the stated confidence. By the binomial law, an interval that covers exactly 95% misses it in 0.3% of samples of 60,
and 0.4% of samples of 100. Most of these tests' intervals are far wider, but about twenty samples were measured at 93% to 98%. That is about one failed run in twenty.

| Option | Verdict |
|---|---|
| Five standard errors | A looser bound |
| Four times the runs, always | The longest of these tests takes 95 s already. |
| More runs only after a failure | A retry: an engine just under the bound would pass more often. |
| More runs unless the sample is two standard errors above the bound, up to eight times as many, all judged together | Taken. The bound is the same, and an engine under it passes less often. About one nominal sample in six is doubled. |

More runs do not help if one shuffle of the rows is itself unlucky. None was seen to be, but few shuffles were tried.

## etcd's next log file

etcd allocates its next log file of 64 MB ahead, and deletes it when it stops. On a full disk, logs and spares take some of that room before it starts again.
A start also truncates the current log file and allocates it anew. A next file that does not fit takes the room in between, and the start fails for want of space.

| Room at the restart | Restarts of three members in which one took its sound disk for an empty one |
|---|---|
| What the stop had freed | 7 of 9 |
| 3 MB more | 0 of 9 |

So the test mostly passed because that member was filled again from the others. It failed when the real start met the same race as the trial.
A member now gives up 1 MB of its spare room for such a start, and then none was taken for empty in 15 runs. If other programs take more than that meanwhile, the race remains.

## Tried, and found sound

- 483 tests that share a cluster, in reverse order.
- Eleven tests of retention and lost copies with 5.3 s before each command, so that a pass of upkeep falls between any two.
- The margins of memory. The narrowest are `H13`, with 388 MiB of 512, and `W40`, with 261 of 384.
- Queries that must still be running. On busy cores, that of `H20` took 42 s where it needs about 6, and the shortest, of `J03`, 1.2 s.

## Left

- `test_a_burst_is_cut_*` admitted 272 queries for 256 at a load of 130, when its worker fell silent: queries that wait out an outage leave the backlog. It runs on cores of its own.
- `J03` and `test_a_new_focus_*` pause a worker in the middle of 512 rounds. They fail if the test itself stands still for about a second just then.
- `ballpark cluster start` returns after 200 ms where the node must wait for stopped ones. Each test that relies on that waits for a state afterwards.
