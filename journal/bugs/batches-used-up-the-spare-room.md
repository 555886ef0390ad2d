# RD01: batches and corrections used up a full catalog's spare room

**Found by.** A model tester of the core.

**How it showed.** On a full disk, about 250 batches or `UPDATE`s went through. The next hung, and `DROP TABLE` got `outcome_unknown`.

**Cause.** A list named the changes that must leave the spare room alone, so every other kind could use it all. A write that the disk had refused was taken for one that might yet land.

**Fix.** The list now names those that may use it, and how much (`catalog/rationing`). Corrections stop at half: one may free the disk, but need not. A refused write is `disk_full`.

**Test.** tests/defects/test_full_catalog.py, `RD01`.

**Cost.** Once half is used, a `DELETE` or a retention waits until room is made, or a checkpoint gives some back.
