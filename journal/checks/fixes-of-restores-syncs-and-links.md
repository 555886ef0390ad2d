# The fixes of rights, restores, `sync` and links

A model tester who wrote none of them read the changes since 242eba6c, and tried them on real processes. Some trials ran on builds with one part of the fixes. Every find was repeated on a build with all of them.

## Finds

Their tests are in tests/defects/test_restores_syncs_and_links.py.

| Id | What happens | New since 242eba6c |
|---|---|---|
| [KK01](../bugs/kk01-a-failed-restore-freed-statement-ids.md) | After a restore that failed and an `UNDROP`, a repeated statement runs twice and loses rows | Yes |
| [KK02](../bugs/kk02-an-infinite-date-stopped-a-first-sync.md) | An infinite date stops a first `sync` | Yes |
| [KK03](../bugs/kk03-a-repeated-swap-took-a-restored-table.md) | A repeated swap leaves no restored table | Yes |
| [KK04](../bugs/kk04-a-pulse-vouched-for-a-dead-connection.md) | A query stalls for 5.5 s on forgotten connections | Yes |
| [KK05](../bugs/kk05-a-deletion-stopped-a-feeds-first-sync.md) | A deletion stops a feed's first `sync` | Yes |
| [KK06](../bugs/kk06-an-undo-after-an-upgrade-lost-an-insert.md) | An undo after an upgrade loses an insert that was wholly passed over | No |

## What held

- **Detours.** Four runs of about three minutes had five workers, mostly cut from each other, and one to three coordinators. Nodes were killed, stopped, paused and paused in bursts, and workers were cut from a relay. About 2,800 writes under ids counted once each, and about 2,200 answers fitted the acknowledged writes. Nothing hung.
- A load of 1.5 million rows was whole though its only relay was killed or paused. Writes passed links that lost large packets, where 242eba6c fails.
- **Upgrades.** Folders and backups of 9b80bfc7 and 242eba6c opened with the same rows, versions, grants, deleted keys and defaults.
- **Rights.** No view of about 30 shapes shared a column that was made again, under five kinds of table name. No grant opened removed rows by version, time, former name, restore or open transaction. Renamed and forgotten tables, and dropped ones with dotted names, came back closed.
- **`sync`.** A copy was refused and other rows were taken, for about 25 types of column.

## Leads

- With workers cut from each other, updates all but stopped while one worker could also dial no coordinator. They went on once the fault ended, within 15 s. A lasting fault of that kind was not tried.
- Read and not run: the fence of a replaced coordinator, the listing of a feed with partitions, and retention on a full disk.
- Not tried: sign-in through a provider, Python's connections, certificates, zones, KF07, N01, and the judge's verdicts on a worker that is truly slow.
