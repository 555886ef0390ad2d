# A load counted twice, or was said to be in, after a `RESTORE`

**How it showed.** A load that was undone and then restored counted twice when it was sent again. So did one that a restore across a replacement had taken out. And after a restore or a `TRUNCATE`, a repeat printed "already in", and exited with 0.

**Found by.** Model testers of the operator's tools (JO21) and of the core (KA03), and a model that tried the product as a new user (JU03).

**Cause.** A table listed its used ids, and nothing tied those to its versions. An undo deleted the receipt, and a restore kept only those of the version's own table.

**Fix.** The catalog keeps where each table's descent was cut, and the receipts that were undone or inherited. A repeat whose rows are out is acknowledged as `taken_out`, and the command fails. So does a command that finds its own note of such a load. A backup marks such a receipt, so it stays taken out. See [the parts of a table](../the-parts-of-a-table.md).

**Test.** `JO21` and `JU03` in tests/defects, and the model in test_table_state.py.

**Cost.** One small record for each restore, emptying and undo, for as long as the table lasts. A job that repeated an id after a `TRUNCATE` now fails, where it used to do nothing. Cuts from before the last checkpoint of format 18 are not known.
