# Trying to break the fixes for taking back

A model tester read the fixes of `RESTORE`, undo, deleted keys, `sync` and the upkeep of earlier versions. It then ran them for
25 minutes, as processes on one machine, beside the last release. The finds' tests are in tests/defects/test_taken_back_again.py.

## Finds

| Id | What happens | In the last release |
|---|---|---|
| KD01 | A `RESTORE` gives a table the retention of an earlier one of its name, which deletes its rows. | No |
| KD02 | A dead worker stays for a day after its rows are given up, and the earlier version's readers wait. | No |
| KD03 | Once a zone is away, compaction moves old rows into the other. | Yes, by the code |
| KD04 | The first `sync` of a feed, or with a new column, into an existing table fails. | No |
| KD05 | The first `sync --upsert` is refused if one change equals a stored row. | No |

## What held

- 443 undos in 105 random histories of feeds, upserts, replacements, corrections and restores, against a replay without the
  undone loads. The checker failed 6 of 18 histories on a build without the fixes. It disagreed twice with the fixed one, where
  a load with no versions had brought back a deleted key. The checker then judged a late change otherwise, and no undo was at fault.
- Random histories that the last release wrote had the same rows, deleted keys and earlier versions after an upgrade in place.
- Undos, restores and backups of deleted keys across that upgrade.
- The ids of loads under the model of test_table_state.py, with the coordinator killed every 15 steps.
- Earlier versions after the loss of a zone and then of another worker, and with one copy of each file damaged.
- 850 updates while a zone was down, whose masks were still merged.
- 227 races of an undo with a late change of the same key, on two coordinators. Either the undo was refused or the change counted.
- Ten shapes of Debezium files, and four first loads of one keyed table at once.

## Leads

- A load that the last release took out before its last checkpoint is still said to be in the table when it is repeated.
- `sync --follow-deletions` no longer empties a table whose only file has been written again with no rows.
- A first `sync` into a table is refused if a sampled date or timestamp is infinite.
- An undo that a statement with an id stands in the way of calls that statement "load statement-ID".
- By the code, a `RESTORE` forgets a retention's confirmation that came after its version was made.
- Not tried: wrong clocks, full disks, undo of a Delta source's loads, and undo under kills.
