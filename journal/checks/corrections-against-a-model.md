# Corrections and ALTER TABLE against a model

By an engineer who wrote neither the masks nor the maps of columns. All of it ran as processes on four cores of one busy machine.

## Random histories

`tests/defects/test_corrections_model.py` draws loads, replacements, corrections, undos, ALTERs, retention, growth, exports, restarts of every node, killed and wiped workers, and moves to a new cluster by way of a backup.
History is kept for 5, 20 or 900 s, and segments are purged after 0, 2 or 600 s. After each step DuckDB judges five queries, online or exact-only and one of them a join, and the bounds of a `MIN` and a `MAX`.

Four of the first ten seeds met [one failure](../bugs/a-join-missed-rows-after-an-alter.md). After its fix, 15 seeds of 200 or 250 steps found nothing. No answer was ever wrong.
The model takes any refusal of an undo as it comes, and most undos were refused: in six seeds, 58 of 244 went through. Four more seeds of 200 steps, with twice the weight on undos and longer history, had 84 of 230 go through, and found nothing.

## By hand, once

| What was tried | Outcome |
|---|---|
| Writers on two coordinators, UPDATEs of the whole table, ALTERs, growth and killed workers, for three runs of 50 s | No update was lost or doubled. Statements failed when a column was added, which is mended. |
| Two clients that load and undo, beside some 15 UPDATEs a second | The right rows. But an undo makes each later correction again, one at a time: most took under 2 s, and the worst 29 s. |
| An undo after the masks were merged, the segments purged, and all four workers replaced | The right rows. |
| An undo after an `UPDATE` to `random()` of 600,000 wide rows | The values stayed. |
| A `DELETE` of 11 million rows in 24 million, and 50 more, with a wiped worker and a growth | The right rows. |
| Deleted extremes, in the bounds of 45 queries, with partners kept both ways | None showed. |
| 150 first estimates of each of 12 aggregates, after most rows were deleted by their values | At least 149 held the truth. |
| Deleted texts and a dropped column, sought in every file of the cluster but its logs | Gone within the purge and the sweep. |
| Defaults of 21 kinds, through corrections and a restore | As in DuckDB. |
| Data of catalog 15, corrected and altered there, and then here | Whole, and a load from before the upgrade was undone. |
| Retention beside a feed of deletions | [It starved](../bugs/retention-starved-by-deletes.md). |
| An undo after a join that had matched nothing | [Rows came back](../bugs/an-undo-missed-a-join.md). |

`DESCRIBE` does not show a column's default.
