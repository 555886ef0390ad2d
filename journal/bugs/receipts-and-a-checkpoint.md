# A restored table lost the ids of its loads at a restart

**How it showed.** A job that was run again counted twice. It took a checkpoint from the middle of the restore, and a correction or a drop of any other table
later in it.

**Found by.** A tester of the operator's tools.

**Cause.** A checkpoint has the receipts as they are now, less the later ones. So it had these under the id of a table that did not exist yet, and replaying
the other change took them for a dropped table's.

**Fix.** An id is the version that makes its table, so receipts under a later one are kept. That also reads earlier releases' checkpoints rightly.

**Test.** `test_D05_restored_ids_outlast_*` in tests/defects/test_durability.py, and `restored_receipts_outlast_*` in the catalog.

**Cost.** None.

**Who tried to break it.** A tester who did not write it restored 48 tables, with a history of 3 s, while another table was made, emptied and dropped. After
each of four restarts every job that was run again counted once.
