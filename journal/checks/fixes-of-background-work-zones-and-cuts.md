# The fixes of background work, zones and cuts

A model tester who wrote none of them read the changes since 242eba6c, and tried them on real processes for a quarter of an hour. All the finds began as leads from the code.

## Finds

Their tests are in tests/defects/test_outages_and_background_work.py.

| Id | What happens | New since 242eba6c |
|---|---|---|
| [KL01](../bugs/kl01-two-updates-in-an-outage-doubled-rows.md) | While a zone is down, two large updates at once double a table's rows | Yes |
| [KL03](../bugs/kl03-expired-wishes-still-counted-as-work.md) | An idle worker says that it has background work | Yes |
| [KL04](../bugs/kl04-a-replaced-table-kept-its-dead-worker.md) | A give-up does not let go the dead holder of a replaced table | Yes, by the code |
| [KL05](../bugs/kl05-one-cut-link-held-up-a-query.md) | A query waits for good while one link stays cut | Unknown: that build never gets as far as the healing |
| [KL06](../bugs/kl06-an-undo-moved-other-rows-into-one-zone.md) | An undo in a zone's outage moves other rows into one zone | No |

## What held

- **Zones.** In an outage, eight kinds of large `UPDATE`, `DELETE` and `MERGE` gave DuckDB's totals. The loss of the other zone then took only the changed rows and their masks. A `RESTORE` and a `DROP COLUMN` lost nothing.
- **A full catalog.** Both coordinators served at once after a restart, and eight inserts were refused within a second. Queries went on after both workers had restarted.
- **The log's pages.** After 14 MB of entries, a worker caught up and the coordinators restarted with the same tables, with etcd and without. An embedded catalog that had been removed came back from the mirrors.
- **Uploads.** 24 files with flags had the same outcome as `ballpark load`. The console's own field was only read.
- **Long texts.** Four first askings at once on workers of 400 MiB ended exact, and the side files were then made. One lost its estimates for want of memory, where in one run on 242eba6c none did.
- **Rounds.** 80 queries over rare groups, with and without a focus, ended with DuckDB's answer and kept to `max_step`.

## Leads

- **KL02.** By the code, a wish for a small partner's codes keeps its task's room for seeks, and waits for 10 s behind the tasks that need that room. One query of about 200 on small workers took 9.7 s, on busy cores. It did not repeat.
- The replay of an undo also builds segments again in one zone, by the code.
- Read and not run: N10's rivals, the budget of side files, leases that lapse on a paused worker, a hung disk beside compaction, and a coordinator that owes its first entry when etcd's quota is raised.
