# The core on full disks, and with a full or slow catalog

A model tester ran clusters of real processes for about 40 minutes, on four shared cores. It also tried the fixes of KA01, KA09, JS07,
KD04 and KD05. The finds' tests are in tests/defects/test_core_under_strain.py.

## Finds

| Id | Kind | What happens |
|---|---|---|
| KG01 | Hang | [A coordinator that restarts beside a full catalog serves no query](../bugs/kg01-a-full-catalog-kept-a-coordinator-from-serving.md). |
| KG02 | Wrong answer | [A CTE's total of floats still differs between its uses](../bugs/kg02-a-total-of-floats-differed-beside-estimates.md), in a query with estimates. |
| KG03 | Other | [A full catalog refuses changes one by one](../bugs/kg03-a-full-catalog-refused-changes-one-by-one.md), at 5 s each. |
| KG04 | Wrong answer | [`sync --merge-schema` doubles a copy that lacks a column](../bugs/kg04-sync-doubled-a-copy-that-lacked-a-column.md). |
| KG05 | Loss | [`sync --upsert` takes back the corrections of a keyed copy](../bugs/kg05-sync-took-back-the-corrections-of-a-copy.md). |
| KG06 | Other | [`ON CONFLICT` after a `SELECT` with no `FROM` is refused](../bugs/kg06-on-conflict-was-read-as-an-alias.md). |
| KG07 | Loss | [A coordinator whose disk is full loses rows of `query_history`](../bugs/kg07-a-full-disk-lost-the-query-history.md). |

## What held

Fourteen storms of 90 to 130 s had kills, pauses and cuts. Their checker compared each reading with what had been acknowledged, refused or
cancelled before it. No change was lost, counted twice, or seen in part or after its refusal. Every exact answer was right, and no fraction fell.
Intervals at stops held in 95% to 100% of each question's cells.

| Storms | What was special |
|---|---|
| 5 | Each node had a small disk. Any number of them ran out of bytes, or in one storm of inodes. |
| 3 | etcd passed its quota, and was freed and disarmed, about every 15 s. |
| 2 | The leader of etcd was stopped for 91% to 98% of the time. |
| 2 | There were two copies, and one slow worker beside another's fault. |
| 2 | Workers had 200 or 260 MiB, shared their reads, and had their mapped files paged out twice a second. One self-join of 24 million rows failed with `out_of_memory`. |

Four of them also had growing partitions, projections, a dealt table, side files and cancelled inserts.

| What | What was tried |
|---|---|
| Every kind of request | An earlier tester's recording checker, with a new seed, on etcd and on keys: 26 faults, 943 queries and 208 changes broke no rule. |
| Disks that are all full | First askings of joins and windows were right, also with a worker down. Disks that loads had filled took loads again after a `DELETE` of whole segments. |
| A full catalog | Queries, exports, backups, and a member or a worker on an empty disk all worked. So did the runbook. |
| Long loads | One that a full catalog or full disks had ended was resumed, and counted once, with an id or without. |
| Two zones, one of them full | Writes of rows were refused. After `grow`, `copies` or `retire`, the full zone alone still had every row. |
| KA01 | About 25 forms of an upsert that reads its table lost no update, among them views, parameters, empty tables and one id at two coordinators. A slow one got in beside a feed. |
| KA09 | Grouped totals, ties and exact-only plans were the same at each use. |
| JS07 | After cuts of 3 to 30 s from etcd, between its members or from the workers, reads and writes were back within 1.3 s. |

## Leads, and what was not tried

- `HAVING SUM(f) >= (SELECT SUM(f) .. WHERE g = 1)` has that group in only some runs. The two sums are no CTE, so nothing promises more.
- `INSERT; DROP TABLE` in one batch, and then `UNDROP`, lacks the inserted row. The manual says "as dropped".
- `ballpark status` does not say that the catalog is full. With etcd 3.4 it shows no quota either.
- By the code, a full catalog also stops sign-ins, and a worker that comes back at a new address.
- Memory was bounded by `--memory` and paging out, and not by a cgroup. No p99 was measured for W50 or W51.
- The leader of etcd was slowed by signals, and not by its disk.
- The fixes of KD01 and KD02 were only read. KD03 is still open.
