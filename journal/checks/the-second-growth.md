# The second growth

## What came in

| | Record |
|---|---|
| A cheaper way to exact | [A page at a time](../a-page-at-a-time.md) |
| Cheaper rounds over many segments, and a mended coverage on one stored deal | [Few pages](../few-pages-of-each-segment.md), [few blocks](../bugs/few-blocks-of-one-deal.md) |
| No dealing in urgent rounds | [A cold cluster](../a-cold-cluster.md) |
| Loads that repeat late work | [A load that waits for nobody](../a-load-that-waits-for-nobody.md) |
| More estimates, and stopping at a sign or a width | [Second questions](../second-questions.md), [stopping](../stopping-at-a-sign-or-a-width.md) |
| Earlier versions of tables, and of backups | [Tables](../earlier-versions.md), [backups](../backups-keep-their-versions.md) |
| Four more services | [Taking `cluster` apart](../services.md) |

## Tests that had failed by chance

| Test | Cause | Mended in |
|---|---|---|
| `test_RF06_an_expiry_that_an_undo_overtakes_*` | It read a table's hold in the moment after an undo, when there is none until the next pass. | The test. It waits for the same state, and asserts the same rows. |
| `test_AF02_a_not_in_*` | [Sixteen threads' heaps on a node of 512 MiB](../bugs/a-frugal-attempt-near-a-nodes-limit.md) | The engine |

## A load's deleted keys

They were committed in an entry of their own, before the load's. So a load that was then refused still barred older changes to those keys, and a row that came late was dropped.
Both writes now go into one entry (`write/keys/keyed_write`). `test_a_load_that_is_refused_leaves_no_deleted_key` fails on the earlier build. A refused load can still leave an empty table of deleted keys.

## The first full run

Two tests of `test_beyond_memory.py` failed, for one cause: a window with 5,000 partitions was written into its plan, and a coordinator of 512 MiB grew to 50 GB. [That is now bounded](../second-questions.md#measured).
The likely root, a `CASE` whose operand is copied for each branch, was [mended later](../bugs/a-case-copied-its-operand.md).
